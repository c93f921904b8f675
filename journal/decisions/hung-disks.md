# Whose disk has hung?

**Problem.** Heartbeats wait for no disk, so Raft keeps a leader whose disk has hung. It must give way. But when one volume
stops under all three replicas, nobody would do better, and each election makes the recovery slower. A node sees only its own disk.

| a leader gives way when | result |
| --- | --- |
| a majority has synced an entry that it has not, for 300 ms | It passed every script and seed, and stood until `4ada74d`. Under load it gave way in 15 common hangs of 64. |
| the followers have synced *all* that it has | Not built. A slow leader has its 32 entries in flight and can add none, so hung followers often have them all. |
| a majority has synced an entry that came 100 ms into its stall; it proposes an empty one to see (`51c0c2e`) | No election in a common hang. But review found that each empty entry was itself a slow write, and called for the next. |
| the same, but only while a real entry waits | **Kept.** |

The first rule reads an old fact as a present one: the followers' disks worked *then*. Under load three disks are never at the same
entry, so whichever sync was caught first looked like the only bad one. Our script hung all three while they were idle.

`processes/overload.rs` hangs all three disks four times under a flood. Sixteen copies at once, on two cores each:

| | failed | elections in each | growth of the three nodes, MiB, where 64 is allowed |
| --- | --- | --- | --- |
| `4ada74d` | 10 | 0 to 3, and 22 in all | 18 to 91 |
| `51c0c2e` | 0 | 0 | 14 to 39 |

**Our wrong guess.** That test had failed now and then for a long time, nearly always on memory. We saw that the failures had elections, and
[blamed the crowded machine for those, and the allocator for the rest](../measurements/pacing.md#memory-under-overload). Nobody read why the leaders had gone, which their logs said.
It was a failure on two quiet cores, in a fresh clone, that left no such excuse.

**What it costs.** A leader gives way one commit of its followers later than before. A hung follower that is sent nothing new has no evidence, and
falls silent after 5 s and not 0.8. A replica that is far behind can still take old entries for new ones.

## A disk that is slow, and has not hung

Each sync began the count afresh, and a payment can wait through three. [Seeds came near the limit of a second](failover.md#two-seeds-in-half-a-million) that way.
`crates/sim/tests/slow_disks.rs` slows the disk of one leader 5,000 times, with each sync drawn evenly from zero to a bound. The longest wait of 1,000 runs, in ms:

| syncs of up to | 150 | 290 | 400 | 1,000 | 3,000 |
| --- | --- | --- | --- | --- | --- |
| before | 298 | 570 | over 1,000 | 695 | 604 |
| the stalls of the last 640 ms add up | 298 | 869 | 951 | 428 | 424 |
| **that, and the node then calls itself slow** | 298 | 425 | 429 | 428 | 424 |

We expected the second row to be enough. But the node then led least, so the balancer handed it leads again, up to eight changes of leader in 5 s, and it needs slow syncs to take one up.
A single long sync brings no probation, since a hiccup should not cost a node its leads for 30 s.

With every disk slow, one disk is now and then the slowest by chance. Of 100 runs at each bound, those at 400 ms had at most one election before and after, and those at 290 had none before and at most one after.
