# What a copy costs, and one budget for background work

**The problem.** On machines of 2 cores a dusk's first splits took 4 to 8 s, with packing at a third of the event loop. And four kinds of background work each had their own
pace, so a node with several of them at once had no bound on their sum.

## Runs (`a3a6473`)

A copy sent each account and each record as a change of its own: an enum, serialized field by field, and looked up by its key on arrival. Now it sends *runs* of
one bucket. History goes as the bytes that it is stored in, accounts are packed without a branch, and the receiver sizes its indexes first. It still checks every item and works
the digest out from what it stores, so the digest protects exactly what it did.

`cargo run --release -p ledger --example measure 6000000`, with huge pages, twice each in turn at a load average of 60:

| | before | with runs |
| --- | --- | --- |
| bytes an account, with small ids and no balance | 13 | 7 |
| copying an account out, ns | 92, 73 | 42, 39 |
| copying an account in, ns | 143, 111 | 75, 71 |
| packing a range that is mostly history, ns a unit | 34, 31 | 19, 20 |
| importing it | 72, 62 | 56, 64 |

**We had expected four to eight times, and got two.** Importing history gained nothing: its cost is the index, the digest and fresh memory, and not the decoding.

**Designs that we weighed, and did not build.** The trace showed that [a handoff's own work was a small part of the tail](slow-seconds.md), so the time went elsewhere. These are arguments, not measurements.

- *Only the leader packs.* It would save two packs of the three, which is now under a quarter of a copy's CPU. A leader that failed after the seal would leave the range unserved for a whole new copy.
- *Raw chunks of accounts.* They would be several times the bytes through the receiver's log and the network, and would tie the wire format to the layout in memory.
- *Importing on another thread.* A machine of 2 cores has no idle core at dusk, and a snapshot of the receiver would have to wait for that thread.
- *A warm standby.* Every payment would be applied on six replicas all night, to save a copy of a few seconds.
- *Splitting in place* [puts the copy off](../measurements/pacing.md#sealing-first-b26dbd1-and-splitting-in-place), and adds no machine until it is done.

## One budget (`ad6a7cf`)

`flow/pacer.rs` had fourteen constants, for handoffs alone. Snapshots, checkpoints and archiving each had a fixed pause, and a snapshot had no minimum rate, so nothing made one
outrun a flood. [The budget](../../docs/internals/handoff.md#the-budget-for-background-work) replaces all four. Timing each parcel's round trip is gone, in favour of the node's one measure of queueing delay.
An urgent split may now copy 5.1 million accounts a second, where 1.7 million was the limit. **That has not run on small machines.**

**The first version paced only what a node began.** In `short-rush.toml` with 20 million accounts, seven splits began within four seconds and took about 2 s each. Several had receivers on the same
nodes, where the trace showed up to 70% of the event loop in imports. Their payers' p99 was 29 to 80 ms. A slow round trip also made the next parcel larger, as it had
[once before](../measurements/pacing.md#the-copy-pushed-harder-when-things-were-slow).

Now an import takes a slot on the node that applies it, a fully booked receiver says so, and only an urgent split multiplies its minimum rate. The same seven took 3 to 7 s, with a p99 of 13 to 26 ms.
That is one run each, and not a clean comparison: the second had 40 million accounts, and a build with link-time optimisation on a machine that it did not fill.
