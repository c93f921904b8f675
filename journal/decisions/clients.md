# Clients: finding the leader, and loading forty million accounts

Times on real processes come from a 32-core machine that was running other work (load average 45 to 60), one to three
runs each. Trust the counts and the ratios more than the seconds.

## One retry loop, for clients and for nodes

A client looking for a shard's leader and a shard delivering receipts to another have the same problem, so they share
`routing::Calls`. It has no sockets and no clock, which lets the simulator run it and lets its tests say in
milliseconds how long a fault costs.

The hard part is that a paused leader and a leader cut off from the caller look alike, and need opposite answers: find
the new one, or get a follower to pass the request on. Always relaying would serve both, but a relayed answer teaches no
route, so a caller would relay for ever after a failover. Instead a caller that has heard nothing for 150 ms asks another
voter plainly, relays only if that voter names the silent node, and forgets to relay after 250 ms. A silent node is probed
with a *copy* of a real call, so no payment waits on a probe. On the fake clock (`crates/routing/tests/calls`):

| fault | longest wait of any call |
| --- | --- |
| leader killed, paused or deposed; a new one after 400 ms | 401 to 521 ms |
| leader cut off from the caller alone | 152 ms for the first calls, then one extra hop |
| all three members gone, the shard elsewhere | 5 ms (refused connections) to 452 ms (paused) |

**What failed: fixed timeouts under overload.** Loading 4 million accounts into one shard needs 8 million requests, and
sent over 16 million. The first guess was that queued calls were being taken as lost, so that wait now follows what
the node has lately needed. It changed nothing here. Counting the causes showed 5.5 million false alarms of silence: a leader
with 64,000 calls queued answers in bursts more than 150 ms apart. A call now allows 30 µs more for each call that was
open when it was sent, up to 500 ms, and a load sizes its window by the shards. The extra requests fell to 1.4 million.
A caller with a handful of calls open still moves on after 150 ms.

Against a node that does no work, one client drove 0.73 million calls a second. A fifth of its time went in moving
calls in and out of a hash table. With the calls boxed it drives 1.4 million.

## "No" and "don't know" are different types

`PayError::Rejected` is made from an `Outcome` and from nothing else. A timeout, a refusal for now, or an answer that
makes no sense is `Unknown`, and over HTTP a 503. For the same reason a body that was too large or cut short is not a 400:
its contents were never seen, so nothing can be promised about them. A credit that is slow is no error at all, since the
payment is certain by then.

## Bulk loading goes through cashiers

The first loader paid every account straight from the reserve. Then one shard does every debit, asks another shard about
every payee, writes a receipt for each, and is left remembering every id. Now the reserve pays once, and the sum is shared
among 64 ordinary accounts, one under each 6-bit prefix, which pay their neighbours and end empty. The ledger needed no
new command. For 4 million accounts on 6 nodes and 8 shards:

| | time | CPU of each node | memory of each node |
| --- | --- | --- | --- |
| from the reserve | 45 s | 10 to 27 s | 0.46 to 1.02 GB |
| through cashiers | 13, 22 and 26 s | 10 to 12 s | 0.73 to 0.77 GB |

The price is 64 empty accounts for each load, and a statement that shows a cashier as the payer. A load that is killed
leaves money with its cashiers; running it again takes that back first, and skips the accounts that have been paid.
