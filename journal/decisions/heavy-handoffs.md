# Heavy handoffs

**The problem.** At a million transfers a second, `festival.toml` [filled its disk](../bugs/190-background-work-filled-the-disk.md) and [ended no merge](../bugs/191-merges-after-a-peak-never-ended.md).

## Where the bytes went

We played its mix on 3 nodes, with 6 million accounts and 220,000 transfers a second, and sampled the files twice a second.

| | measured, for each replica | so in the whole festival |
| --- | --- | --- |
| a transfer in the log | 73 bytes | 20 GB written |
| a split of 1.5 million accounts, in the receiver's log | 325 MB, of which the accounts are about 30 | 15 GB written |
| remembered records | 150 bytes a transfer, by estimate | 12 of the 15 GB of snapshots |
| the archive, once | 50 bytes a transfer, and 42 for an account's opening | 6 GB |
| a checkpoint beside two merges | 8 MB a second, while the merges added 10 to the log | |

So history was most of everything, and the archive already had nearly all of it.

All runs here were on 8 cores of a crowded machine, with files in memory and no link-time optimisation. **Each is a single run, and the same build's p99 can differ twofold. Trust the bytes and the counts.**
None of this has been played at full size.

## What a handoff carries

| option | result |
| --- | --- |
| Every remembered record | 325 MB a split. Neither merge ended in 45 s. The files reached 7.3 GB, and the commit p99 was 84 ms. |
| Leaving archived records out of the parcels | Not built. The receiver's digest must equal the giver's, and each payer's floor must rise. That is a new format, and a new way to pay twice. |
| Ordinary `Forget` commands, beside the copy | Merges took 3 to 4 s. But an urgent copy outran the pass, and carried the records and then their forgetting: still 330 MB, and a p99 of 343. |
| The same before the copy, at 5,120 records a slot (`d705538a`) | About 65 MB a split, 4.4 GB of files, and a p99 of 42. A trace showed the pass taking half of each giver's event loop. |
| **The same, in the copy's own steps** | Chosen. It is as gentle or as urgent as its split. On 6 nodes the moving p99 was 61, beside 663 for carrying everything, and the logs took 2.2 GB beside 3.4. The noise hid whether it beats the row above. |

**A wrong guess.** We took forgetting to be cheaper for everybody. It costs a giver 100 to 300 ns a record, where packing costs about 45. The receiver, the network and the disks gain,
and the giver only does early what somebody had to do within a minute.

**How much to keep.** At first it was 3 s. But in the rush one payment in a hundred is sent again within 20 s, so nearly 1% of the moving payers would have read the archive, which is the whole of a p99.
A record for each eight accounts adds three eighths to a copy. By arithmetic that is 3 s in the festival, and 30 in the rush.

**A merge at a split's priority** changed the timing of the simulator's small merges, and was only twice as fast. Its steps follow its size instead.

## What a node keeps

| change | why |
| --- | --- |
| A node's shards together remember a 16th of its memory | With a 32nd each, the festival's last round of splits doubled every snapshot. The price is that its shards remember about 14 s, not 29. |
| A checkpoint is paced by the node's log | A slow snapshot is not a cheap one, since it also holds every change that is made behind its walk. In the simulator the files' peak fell from 916 kB to 613. |
| Deleted files are freed in 3 s, not 30 | By estimate, half a minute of the festival's deletions is 10 GB. What it does to the log's syncs was not measured. |
| A node that is short of disk gives way | One node at 60,000 transfers a second on a disk of 200 MB stopped after 20 s. It ends its run, with 174 MB in use at most. |

**Two rules that failed.** "Short" first meant less room than three of the largest snapshot. A node whose shards had grown since its last checkpoint then began the next too late to end it.
And a short log was not enough: that 200 MB node still stopped, because its remembered records alone left no room for a checkpoint.

Three nodes that shared a disk took 1.7 GB at most, where they had taken 2.1. By the bound in [storage](../../docs/internals/storage.md#room-on-the-disk) the festival should need about 25 GB, and 6 for its archive.

## When to split

**Ahead of a rise.** In `production-rush`, the two paced splits had a moving p99 of 15 ms, and the four that met the ramp at `split_above` had 48 to 55. The festival's last splits met its peak.
So a large shard compares the threshold with its forecast, and does not hurry until it has passed it. On 6 nodes the splits began at 11 s, not 15, and the moving p99 was 34 beside 450. The later splits had found the cores full.

**Never onto a full machine.** With the ledger's own thresholds, we offered 12 nodes on 8 cores 520,000 transfers a second. They went from 5 shards to 18, and from 397,000 a second to about 270,000.
The exception for a shard that takes far more than most was to blame: in an overload, some shard always seems to. Without it they stayed at 8 shards, and carried the load.
That build also had a cheaper engine, so only the count of shards is this rule's. An operator's `split_above` is still obeyed on a full machine.

**One sample hid a steep rise.** Under 3 seeds of 32, one shard of `nodes/steep-dusk` split late or never. We suspected the two rules above, but the load curve was to blame.
The rise left three samples between 1,024 and 2,048 a second, and the first still held the work of the earlier transfers: a utilization of 0.13 to 0.20, beside 0.10 for the next.
Their mean flattened the slope, so the leader expected 2.3 to 3.0 times its work, where a neighbour under the same load expected about 3.5. Then the others' copies disturbed its node, and the curve took no more samples.
Each point of the curve leaves out its dearest sample, and 64 seeds of 64 pass. We tried no other estimator.

`nodes/steep-dusk-with-a-threshold` does not use that curve, and fails under seed 4 of the first 32. It decides at 7,563 a second, and its copy of 3.2 s ends just after the load does. That is not mended.

## What was not worth more

- **The seal's gap.** Over 16 handoffs at 15,000 payments a second, with 2 ms between zones, it was 10 to 18 ms, beside a median commit of 6 or 7. That is its two commits and a hop. We did not reproduce the rush's 50 to 98, and these runs had no real disk.
- **Noting only the changes that a copy has reached.** In `measure`, with the whole half walked, paying took 896, 708 and 1,158 ns before, and 596, 556 and 1,122 after. Importing did not change, and took 940, 798 and 1,215, and then 704, 681 and 1,228. So the gain is about 7%, and an earlier three pairs showed 3%.

## One merchant, and HTTP

| load, over TLS | commit p99, ms | settle p99 |
| --- | --- | --- |
| 180,000 a second on 4 shards, to merchants by Zipf's law | 17 | 27 |
| the same, all to one merchant | 15 | 24 |
| 150,000 a second to one merchant, each waiting until it is settled | | 22 |
| `small-festival --http --scale 0.6` | 33, and 44 while moving | 44 |

So one account takes nearly the 200,000 a second of `festival-headliner.toml`, though without its shard's other load. Over HTTP the nodes took 44 µs an operation, where frames take 18.
At that cost `festival --http --scale 0.6` needs about 30 cores for its nodes alone.
