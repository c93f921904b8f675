# What grew with the square, or with the past

**The problem.** By reading, four things grew faster than the cluster: the cursors of retired streams, the audit's cursors, route news and token changes. We measured the first
three in the simulator, where bytes and time do not depend on the machine. `crates/sim/tests/growth.rs` runs at 64 shards in CI, and at any size with
`SHARDS=1024 cargo test --release -p sim --test growth -- --nocapture`. Links carry 1 Gbit/s, and at the peak each shard pays into 256 others at most.

| shards | 64 | 256 | 1,024 |
| --- | --- | --- | --- |
| the first seal | 1.0 ms, 70 B | 1.0 ms, 70 B | 1.1 to 1.2 ms, 70 B |
| the seal after merging back to one shard, before | 1.6 ms, 46,506 B | 7.1 ms, 379,831 B | **72 ms, 5,893,786 B** |
| the same, now | 1.0 ms, 328 B | | **1.3 ms, 6,090 B** |
| an audit at rest, before | 85,881 B | 1,333,221 B | **4,313,251 B** |
| the same, now | 7,533 B | | **121,594 B** |
| now, with one receipt in flight from each shard | 12,852 B | | 201,780 B |
| a node's gossip for each change of route, among half as many nodes, before | 863 B | 1,172 B | **2,489 B** |
| the same, now | 900 B | 1,232 B | **1,664 B** |

The bytes count each copy that is sent, and a relay can double them: an earlier run of the mended seal sent 12,180.
The simulator charges nothing for packing or digesting a parcel, so real seals were longer still. Had every shard paid every other, the old audit at 1,024 would have been four times larger.

## Cursors of retired streams

A merge lays two cursors side by side, and only that stream's next delivery levelled them. A stream that was itself merged away never made one.

- *The stream's owner sends every shard an empty delivery.* That is a call and a log entry for each shard at each merge, so the square again, and a new leader cannot tell whether it was done.
- *A shard with uneven cursors asks the streams' owners.* It needs no memory, but it still calls every shard after a merge.
- *Number all of a shard's streams from one counter, so that one cursor covers a range of streams.* It would leave nothing behind at all, but changes how every receipt is named.
- *Gossip a watermark.* Chosen, and the only one built. When a retired stream's outbox is empty, its owner publishes the last number. That stays true for ever, so it may be stale, repeated or late.
  A leader that has steps for the stream proposes `Level`. A merge costs one piece of news.

**What is left** is one number for each stream that ever existed, about 6 bytes, since a stream counts on if its shard returns. There are never more streams than buckets. A live stream
that sends a shard nothing also keeps its steps there. Keys that begin a prefix are now encoded in 2 bytes rather than 10.

Two planted bugs level past an open receipt. Seeds catch them late, at 1,088 and 2,702, so a test of the ledger's rules catches both as well.

`Cursors::raise` used to rebuild a tree for each delivery. Steps are now a vector, and the usual delivery changes one number in place.

## The audit

Each cut brought all its cursors, a number for every pair of shards. Only those for unacknowledged receipts matter. So the audit now gathers sums and receipts, and then asks each payee's
shard for the cursors of just those streams, in the same cut. Running totals would need no second step, but [would make the audit true by construction](audit.md).

The price is one more round trip under load, and one more way to need another round: a shard that is merged away between the two steps. One node still calls every shard three times, and holds every open receipt.

## Route news

Pushes cost each node log n copies of a change, which we kept: that is what reaches everybody when nodes are down. The square was in anti-entropy. A summary had 48 slots for routes however many
there were, so each change that was still on its way brought back a fixed share of all routes. A summary now has about one slot for each shard, and is sent less often in proportion.

**That alone gained nothing**: 2,409 bytes against 2,489. Prefixes differ only in their highest bits, and the fast hash that chose their slots left the low bits alike. With the ledger's digest in its place, what remains is
close to the pushes' share. A large cluster now repairs a missed push in seconds rather than in a fifth of one. Callers do not wait for that, since they are redirected.

## Tokens

These are by arithmetic, and were not measured. A change is put to every node, and each answered with the list of all nodes: 810,000 addresses among 900. The request now carries a digest of the caller's list, and a node
that has the same list leaves it out. And a node that heard of a change fetched every token ever made, up to 10,000. It now names its version, and gets only the later changes if the other node once had that version.

## What else is linear

In a profile of 512 simulated nodes, with scaling off, no one function took 5% of the time, apart from the simulator's own scheduler. By reading, these still take time in proportion to the cluster, none of them for each payment:

- a leader's look at moving a replica, about twice a second, and the overlay's and gossip's reviews, five times a second at most;
- a leader's list of prefixes, after any split or merge;
- `Client::connect`, `/healthz` and `/readyz`, each of which fetches every route.

A drill's set-up asked its nodes for their status one at a time, and now asks 32 at once.

## A race that the change of timing found

With other random draws, the script `nodes/memory` failed: two leaders chose the same node in one tick, and filled four fifths of its memory where three quarters is the limit. The script is unchanged. A node over that
limit now gives a replica away, as one over the cap on accounts already did.
