# Keeping strangers out

**The problem.** At first, whoever reached a node's port could say "I am a node" and send Raft messages. That had to end
without adding to what a payment costs. [docs/guides/secure.md](../../docs/guides/secure.md) describes the result.

## Where tokens live

| option | why not, or why |
| --- | --- |
| In a shard's log | The obvious place, and wrong: `pennyrail trust` needs a token exactly when no shard has a leader. Every node would need a copy anyway, and tokens would be a new kind of record for handoffs to move |
| Signed tokens, with nothing stored | Revocation needs a stored list all the same, and any node could mint a token that no list shows |
| A file that operators copy to each node | No way to tell whether a revocation has arrived |
| **A set that only grows, in every node's log** | A token goes from unknown to valid to revoked, so copies merge in any order. It needs no leader |

Only the last was built. Each packet carries the version of its sender's set, and a node that hears a greater one asks for
the tokens, so a node that was down catches up with its first heartbeat. The client writes a change to every node itself,
and can therefore say exactly where it is not yet in force. "A majority of all nodes" was the first rule for success, but a
cluster remembers dead nodes until they are removed. "A majority of some shard's voters" is what a payment gets.

The price is that a node which hears no other goes on accepting a revoked token. A lease would bound that, but it would
make a lone node refuse its own operator, at the moment when one is needed.

That rule for success turned out too weak for a revocation, and a node that starts now [enrols](../bugs/18-revoked-token-works.md) before it takes any token.

## What a payment pays

A connection shows its token once. After that a request costs an atomic load, a match on its kind and, if the token has a
rate, a look at the clock. That is all on the thread that reads the sockets, and the node never hears of it.

TLS is a filter on bytes (`access::Tls`), not a kind of socket. A wrapped socket would have cost the things that make
10,000 connections a node cheap: one shared read buffer, and no second read to learn that the socket is empty.

| 10,000 idle connections in one process, bytes each | a node's end | both ends |
| --- | --- | --- |
| rustls with its own buffers (`5238da3`) | 7,945 | 16,824 |
| rustls unbuffered, with ours freed when empty | 3,712 | 8,254 |

At the rush's 120,000 connections that is 445 MB over all the nodes, in place of 950. The first attempt to measure it went by
the peak memory of a drill with 30,000 connections, which gave 284 MB more with TLS than without, and then 20 MB more
after the change. The second figure is too good to be true, since the connections alone are 110 MB: a peak hides too much.
The unbuffered interface leaves room for a change of keys to its caller, which happens only after 2^24 records, so one
connection was once run through 17.5 million each way, and another through 35 million in one direction.
That interface also cost a [bug](../verification/bugs.md#a-bad-certificate-stopped-the-node) that let a stranger stop a node.

## Smaller choices

- **One certificate for all nodes, under a fixed name.** A certificate for each would let one node be shut out, but nodes
  trust each other wholly, so by then it could have rewritten the books. Adding a machine stays a copy of one folder.
- **Certificates do not expire.** No clock takes part in safety, and an expiry would stop every node in the same second.
- **The oldest stranger makes way, not the newest.** Refusing newcomers when the lobby is full would let 2,048 silent
  sockets shut the port. Handshakes are taken eight to a turn, and no faster are connections accepted.
- **Limits belong to tokens, not addresses.** A drill has 10,000 honest connections from one address, as a NAT would.
- **A refused payment is "outcome unknown" in the library.** The token may have been revoked between two attempts, and a
  caller that took the refusal for a "no" would charge again with a new key.
