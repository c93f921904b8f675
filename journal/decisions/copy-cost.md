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

## Chunks (`9b60b8d`)

Our argument against raw chunks had gone out of date: accounts had since become [narrow](store.md#narrow-accounts-and-one-cache-line-a-search), and a run was unpacking one
compact form only to build another. So we built the second design. A run is now the store's own chunks of 63 accounts. The giver copies their bytes, and the receiver
keeps them as they came. It still checks each account, indexes it, and works out the digest from what it keeps, so the handoff's argument is unchanged.

One thing is new. A column stays wide after its large number has gone, so a replica that was restored from a snapshot may store the same accounts in other widths.
Every replica must pack the same parcels, so a chunk is narrowed on its way out if it can be. The planted bug `run-keeps-stale-widths` leaves that out.

The same example, with 4 million accounts and the system's allocator, twice each in turn on a crowded machine. A *used* account has a file and a floor.

| | packed accounts (last in `b034f8d`) | chunks |
| --- | --- | --- |
| a new account out, ns | 33, 33 | 9, 10 |
| a new account in, ns | 53, 54 | 40, 39 |
| a used account out, ns | 82, 77 | 61, 61 |
| a used account in, ns | 81, 77 | 56, 57 |
| a range that is mostly history, out and in, ns a unit | 17 and 45, 15 and 44 | 13 and 41, 14 and 43 |
| bytes for a new account | 7 | 3 |
| bytes for a used account | **14** | **20** |

In a profile with 16 million accounts, about 40 ns of copying a used account out was the system's allocator, which a node does not use, and the copier's own part fell from 34 ns to 13.
The example now uses a node's allocator.

**Chunks won on CPU, and the packed form is removed. They lost on bytes**: a used account takes 40 to 60% more in the receiver's log, on the network and in a snapshot, because
one payer widens its whole chunk. We have not measured that on a slow disk. In [whole runs](slow-seconds.md#the-second-set-of-runs) the nodes' CPU fell by 2%, and a split took as long as before,
since the budget sets its pace.

*Only the leader packs* could now save about 25 ns an account, of about 200 for the six replicas together. That is not worth a second way to recover from a leader's failure, and we did not build it.

## One budget (`ad6a7cf`)

`flow/pacer.rs` had fourteen constants, for handoffs alone. Snapshots, checkpoints and archiving each had a fixed pause, and a snapshot had no minimum rate, so nothing made one
outrun a flood. [The budget](../../docs/internals/handoff.md#the-budget-for-background-work) replaces all four. Timing each parcel's round trip is gone, in favour of the node's one measure of queueing delay.
An urgent split may now copy 5.1 million accounts a second, where 1.7 million was the limit. **That has not run on small machines.**

**The first version paced only what a node began.** In `short-rush.toml` with 20 million accounts, seven splits began within four seconds and took about 2 s each. Several had receivers on the same
nodes, where the trace showed up to 70% of the event loop in imports. Their payers' p99 was 29 to 80 ms. A slow round trip also made the next parcel larger, as it had
[once before](../measurements/pacing.md#the-copy-pushed-harder-when-things-were-slow).

Now an import takes a slot on the node that applies it, a fully booked receiver says so, and only an urgent split multiplies its minimum rate. The same seven took 3 to 7 s, with a p99 of 13 to 26 ms.
That is one run each, and not a clean comparison: the second had 40 million accounts, and a build with link-time optimisation on a machine that it did not fill.

## The budget for background work, as tuned in `7e23de0a`

Copies run on the event loop, where payments wait behind them. So do snapshots, checkpoints, backups, archiving, and freeing the records that a handoff leaves behind. All of these are *jobs* that share one
budget for each node: a slot for one step every 2 ms, taken in turn. While the node's queueing delay says that it is congested, the slots are 8 ms apart.

| priority | jobs | an ordinary step |
| --- | --- | --- |
| low | a merge, a move, a checkpoint, a backup, archiving, freeing | 2,560 accounts, or as much other work |
| high | a split; a snapshot for a group that is short of a voter | twice that |
| urgent | a split that races a rising load, or whose shard has saturated its node | four times that, every 2 ms, without queueing |

A step grows with what has been added to its job since the last, so every job outruns its inflow however seldom its turn comes. A handoff or a checkpoint takes only a third more than that needs. A merge takes 2,560 accounts a step for each half million that it moves, up to 15,360. A sealed range that must be
copied again is not paced at all. Each parcel that a node imports takes a slot too. A receiver that has none free, or a follower that lags, says so, and the giver then keeps only one parcel in flight.
