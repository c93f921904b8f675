# Callers that know their nodes

**The problem.** An HTTP caller paid for four things that the Rust library does not. A silent node cost it 2 s. A stall made it dial. Nine calls in ten were relayed. And only its transfers were gathered.

## Finding the leader

| option | |
| --- | --- |
| Nodes gossip their HTTP addresses, and redirect | A change of format, and wrong behind a load balancer or a NAT. |
| `GET /v1/routes`, and a header that says "read it again" | 40 KB for each caller at each handoff among 1,000 shards. |
| Each node lists the prefixes that it leads | After a handoff a caller must poll every node. |
| **Each answer names its node by an id, and the leader if that is another** | No extra request, and a caller uses only the URLs that it was given. |

A caller learns which URL has which id by *greeting* it with an empty batch, beside its calls. So no call waits for a handshake. Callers that do not ask get no header, and cost the node one more look at their headers.

Batches do not go to leaders. One for each of 12 leaders would be a twelfth as full, and a request costs Python ten times what a call in it does.

## Leaving a silent node

| option | |
| --- | --- |
| A timeout of 250 ms | Every call to a dead shard, and every call in a stall, would be repeated, each with a handshake. |
| Send a second copy to another node, and take the first answer | It doubles the load just when all nodes are slow. |
| The node sends `102 Processing` all the while it works | 50,000 calls that wait would cost it 650,000 sends a second. |
| Greet two other nodes, and then the quiet one (`98e2932a`) | It suited one process, and made a storm among a thousand: see below. It remains for a node behind a proxy. |
| **One `102` after 40 ms, the *pulse*, and greet two other nodes if it does not come** | One more send for each slow request that has asked. It is asked for in `Connection`, since some proxies take a 102 for the answer. |

**A wrong guess.** We took a greeting for cheap. But a small caller's one connection to the quiet node is busy, so the greeting needs a handshake, and a crowd's handshakes take longer than the patience.
During any failover such callers gave up sound nodes, closed their connections, and dialled again. The table below has that run.

A greeting that is answered slowly shows a stall of all nodes, and puts doubts off for as long again. With waits of 80 ms, a payment whose node was paused took 194 to 330 ms on crowded cores, failover and credit included. So they are 60.

A node that only seems silent costs a retry with the same key. A call without a key can then end in `NoAnswer` where it would have been refused, as after any retry.

## Pools

A cap of three connections [ended the storm](handshake-ration.md) of a small caller, but would starve a busy one. So the size follows Little's law: three, and twice the rate of arrivals times the usual time of an answer. A stall changes neither factor.
Requests that have waited 250 ms still dial, or three stuck ones would hold up the rest. So a longer stall still grows a pool, by one connection for every four such requests.

## One batch for every call

Four more kinds of batch would each have had a parser, a view and two packages' code. A *mixed* batch carries whole requests instead, and the node starts each as the job that it would be alone. A bad one has its own outcome, so the packages no longer halve a batch to find it.
Look-ups moved to the fast path for this. Statements stay out, since a thousand of them could be 200 MB.
