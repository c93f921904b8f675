# Why the festival collapsed

**The problem.** `festival --tls` [reached its million transfers a second, and then fell to a p99 of 13 s](../measurements/after-the-second-pass.md), with 23 splits where 14 suffice.

**The nodes wrote more than their one disk could always take.** Small pages and needless splits then kept them from catching up. The festival is carried with the changes below, but **still misses its p99 of 50 ms**.

Full-size runs were on 32 EPYC cores that ran nothing else, with 8 for the clients and no LTO. A script sampled each thread's CPU and bytes, and the device's counters, every second.
**Each figure is one run. The four changes were played together at full size, and none was timed three times by itself.** Times are in ms.

## What went on

This is `7c448712`, stopped at 96 s. Each column is a mean of ten seconds.

| from second | 35 | 45 | 55 | 65 | 75 | 85 |
| --- | --- | --- | --- | --- | --- | --- |
| thousands of commits a second | 554 | 712 | 1,020 | 970 | 839 | 1,151 |
| p99 | 18 | 542 | 5,026 | 3,927 | 5,837 | 10,000 |
| the log, MB a second | 175 | 410 | 286 | 281 | 200 | 306 |
| its filler | 75 | 84 | 56 | 73 | 66 | 168 |
| snapshots | 296 | 278 | 102 | 189 | 241 | 532 |
| the whole device | 588 | 816 | 505 | 597 | 562 | 1,079 |
| its flushes a second | 3,500 | 2,500 | 300 | 200 | 100 | 1,400 |
| the longest sync | 9 | 272 | 236 | 142 | 230 | 159 |
| the nodes' cores in use, of 24 | 11.6 | 14.8 | 14.0 | 14.3 | 11.9 | 18.6 |
| shards | 8 | 13 | 17 | 20 | 20 | 22 |

The virtual disk takes 1,000 MB a second at times. In other spells it takes about 550, with a queue of 30 writes. We cannot see what its host does then.
Only 290 MB of that demand were the log and the archive. Nodes with even loads also came to their checkpoints together.

**Wrong guesses.** Reading the archive for forgotten keys took 0.3 of a core. The generator was busy, but lagged only after the ledger had. The cores were never full.

## The changes

| change | what it did | its price |
| --- | --- | --- |
| A segment is only allocated once syncs are over 16 KiB | Filler fell from 56 to 168 MB a second to none. | Those syncs also write the file system's records. On this ext4, which has no journal, the time in syncs did not rise. With a journal it was not measured. |
| A fast log's checkpoints are put off, and staggered | Snapshots on the plateau fell from about 270 MB a second to none for 35 s, and then 110 to 250. | Up to five times the log to keep, and to replay at a start. |
| A node with a fast log gives no memory back | The share of the heap in huge pages rose from 10 to 27% to 40 to 67%. | Little in the festival, whose peak stayed near 19 GB. The rush's peak was not measured again. |
| A stall's backlog causes no split | 14 splits in each of four runs, two of which had stalls of over 500 ms. | After a stall, no shard splits ahead of its threshold for 6 s. |

**Checkpoints.** The first design rested for a time in proportion to the snapshots. It also rested through the lull after the accounts were opened, and so moved a checkpoint into the rise. Going by the log's present pace uses the lull.
The plateau lasts only 60 s, which flatters the change: by arithmetic, an endless peak would write about 90 MB of snapshots a second.
**A restart pays for it.** After a power cut at 175,000 transfers a second, three nodes with two shards were down for 16.3 s, against 10.6 before. Both drills passed. The longest log would take about four times as long as the longest did before.

**Splits.** Callers hold their calls back during a stall, and send them afterwards. Of the eight needless splits above, three took that for a load over the threshold, and five for a rising one.
A leader takes what has been missing since a stall off the samples that follow. One that took the lead after the stall cannot, and may still split.
On three nodes, we delayed every packet by 250 ms for 4 s, with a shard at three quarters of its threshold. It split before the change, and not after.
At first any slow shard counted as stalled, and one with slow disks and few callers then missed a real rise. The script `retries-are-no-load` caught that, so a stall also takes 1,000 open requests. The drills here ran before that.

**Huge pages.** [Purging every 2 s](background-writes.md#memory-purging) was thought to cost nothing, from a trial with a million accounts. It breaks up huge pages, and a payment touches eleven pages.
These runs had 3 nodes on 8 crowded cores, at 250,000 transfers a second. The commit "Try four ways to keep a busy heap in huge pages" has each design.

| while the log is fast | in huge pages | p99 at the peak | the longest pass |
| --- | --- | --- | --- |
| purging as ever | 13% | 580 to 800 | 65 |
| **no purging** | 68% | 43 to 49 | 41 |
| the same, and any thread may fault a huge page in | 82% | 31 to 46 | 33 |
| that, but purging whole huge pages | 51% | 200 to 420 | 118 |

Trust the shares more than the waits. A thread that faults a fresh huge page in may [wait 50 ms](slow-seconds.md), so we kept the second, though the third did as well here.
At full size, never purging, with huge pages for every thread and no other change, gave a p99 of 731 and 15 splits in the first 98 s. So the pages alone were not the cure.

## With all four

Every run passed its checks. Only the first is the whole day, with its 12 merges.

| | until, s | commit p50, p99 | moving p99 | settle p99 | opened a second |
| --- | --- | --- | --- | --- | --- |
| `festival --tls` | 170 | 11, **159** | **78** | 253 | 718,000 |
| the same, with no split ever urgent | 98 | 13, 142 | 128 | 206 | 808,000 |
| `festival-headliner --tls` | 88 | 9, 58 | 75 | **165** | 773,000 |
| `festival --tls --http --scale 0.6` | 98 | 11, **22** | **29** | 37 | 820,000 |

In the first, the seconds' p99 averaged 22 to 29 from 55 to 115 s. Then the disk had a slow spell of 4 s, beside 250 MB a second of snapshots, and that is the run's p99.
The second had slow spells at only 310 to 470 MB a second, so writing less does not prevent them all. It shows no gain from calmer splits.

## What is left

- A checkpoint does not yield to slow syncs. Pausing it would have halved the demand in that spell. It was not built.
- The last four splits copy at 800,000 transfers a second, with gaps of 31 to 53 and a moving p99 of 59 to 79.
- Opening misses its million. One shard made 389,000 transfers a second at 8.4 CPU-seconds a million, once, on the crowded machine, which misses both of [its aims](bulk-and-pages.md).
  In both the leader's loop is full, and its profile is flat: paying is a sixth to a quarter, and nothing else is over 8%.
