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
During any failover such callers gave up sound nodes, closed their connections, and dialled again.

A greeting that is answered slowly shows a stall of all nodes, and puts doubts off for as long again. With waits of 80 ms, a payment whose node was paused took 194 to 330 ms on crowded cores, failover and credit included. So they are 60.

With 60, it took 174 to 274 ms in 18 such trials, and over 250 in four.

**A second wrong guess** was that a node which is given up should lose its connections. One late moment then cost a handshake for each caller, and 10 s of relayed calls. So its answers are now read and dropped, and the first success ends its rest. The Go package does so too, unless the answer has begun.
The drill's callers also put their doubts off after such an answer, which the packages do not.

A node that only seems silent costs a retry with the same key. A call without a key can then end in `NoAnswer` where it would have been refused, as after any retry.

## Pools

A cap of three connections [ended the storm](handshake-ration.md) of a small caller, but would starve a busy one. So the size follows Little's law: three, and twice the rate of arrivals times the usual time of an answer. A stall changes neither factor.
Requests that have waited 250 ms still dial, or three stuck ones would hold up the rest. So a longer stall still grows a pool, by one connection for every four such requests.

## One batch for every call

Four more kinds of batch would each have had a parser, a view and two packages' code. A *mixed* batch carries whole requests instead, and the node starts each as the job that it would be alone. A bad one has its own outcome, so the packages no longer halve a batch to find it.
Look-ups moved to the fast path for this. Statements stay out, since a thousand of them could be 200 MB.

## The packages' rates

By `bench/packages/run`, once, on 10 cores of a busy machine, without LTO. Cells are calls a second, with 64 callers and with 1,024. A trip is a hold and its capture, and counts as two.

| | transfers | trips | reads | openings |
| --- | --- | --- | --- | --- |
| asyncio | 6,400; 19,900 | 5,200; 19,400 | 11,700; 27,500 | 8,700; 20,200 |
| Node.js | 7,900; 50,200 | 6,500; 29,400 | 13,600; 83,800 | 9,600; 48,900 |

Each has over half the rate of transfers, where from Python they had a fifth to a quarter. In two alternated pairs, transfers in mixed batches ran at 0.91 to 1.09 times their rate in batches of their own.

## The drill's routed callers

**Nothing here ran at full size, and compilers filled the machine's other cores.** Each cell is one run. The drill's callers have no zone, so preferring one was not measured.

Six nodes in three zones carried 20,000 calls a second from 1,000 callers, beside the slow store. Cells have the commit p99 of the worst second, in ms.

| | a node is paused | a zone is cut off | a zone loses power | either returns |
| --- | --- | --- | --- | --- |
| today's callers | 1,060; 1,022 | 1,093; 1,059 | 193; 214 | 98; 59 |
| routed, greeting the quiet node | 1,038 | 2,660 | 2,554 | 87 |
| **routed, with pulses** | 150 | 817 | 349 | 27 |

A node that is cut off is not silent. It gives pulses for the half second or more that it needs to notice, and then refuses.

Four nodes on six cores carried 50,000 a second from 2,500 callers, through one split and a stall of all nodes for 200 ms. Given-up nodes still lost their connections.

| | median | moving p99 | the worst p99 after the stall |
| --- | --- | --- | --- |
| today's callers | 14.5; 14.6 | 36; 34 | 276; 270 |
| routed | 12.4; 15.1 | 28; **1,880** | 566; 314 |

**The second routed run collapsed for 5 s, and failed.** We blamed the closed connections, and did not trace it. The runs that were to show the mend were starved: the generator itself lagged by 150 to 1,700 ms. In them the mended callers passed twice, and today's failed once.
So the mend is unproved, and the targets of a median of 5 ms and a moving p99 of 10 are **missed** as far as was measured. At light load on 9 nodes the median was 7.2 ms, against 10.1 for today's callers and 6.8 in the binary protocol.
