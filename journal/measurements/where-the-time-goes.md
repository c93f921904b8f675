# Where the rush's time goes

This is `production-rush --tls --http --client-cores 21-31` at full size, on virtual machines of 32 AMD EPYC cores. Times are in ms unless marked. [The study](../decisions/busy-loops.md) has the changes and their reasons.

`866152d7` times one payment in 8 or 16 at 18 stages, and samples each thread. `crates/xp/tools` there has the scripts. Its runs end with the load, so **they check no answer**. The [last section](#before-and-after) has checked runs.

## The whole, and its limit

The load is open-loop and lasts 150 s, so what can be shortened is a payment's wait. Two runs before any change, whose cores waited 7 and 14 s for their host:

| | limit | median | p90 | p99 |
| --- | --- | --- | --- | --- |
| all payments | 4.6 | 14.8, 14.6 | 20.8, 20.6 | 31.7, 30.2 |
| moving | 4.6 | 11.9, 11.5 | 19.7, 17.9 | 36.7, 28.7 |
| moving: new holds | 6.6 | 22.1, 20.8 | 33.0, 31.2 | 62, 43 |
| moving: due from 12 ms before a seal until 5 after its activation | 4.6 to 9.8 | 24.2, 23.3 | 39.1, 33.5 | 60, 40 |

The limit is 2 of wire to a leader in another zone and back, 2 to its followers and back, and 0.6 for a sync. A hold adds one more round trip, for the clocks. A payment that just misses a seal adds that commit and the activation's.
The marks cost some CPU, so these waits are a little longer than a plain build's.

## Phases

When the handoffs were sealed, in seconds of the load, in one run. They begin as the load crosses their thresholds, so the last are those that began last.

| | count | half | 90% | the last | each copy took |
| --- | --- | --- | --- | --- | --- |
| 2 shards to 4 | 2 | 14 | 14 | 14 | 13 to 14 |
| to 8 | 4 | 23 | 24 | 24 | 4 to 6 |
| to 17 | 9 | 37 | 45 | 46 | 2 to 5 |
| merges | 12 | 129 | 142 | 145 | 2 to 5 |

From a seal to the news of its activation took 4 to 12 ms.

## One payment

Cells are the means of the plain payments near the median / near the p99. This run had no LTO, and its checks of the clocks were 2 ms apart. A commit's stages are those of the later follower.

| | wire or disk | the climb, 10 to 45 s | the peak, 50 to 84 s |
| --- | --- | --- | --- |
| the caller, both ways | | 0.7 / 1.0 | 0.9 / 1.2 |
| until the edge has read it | | 0.4 / 0.7 | 0.5 / 0.7 |
| gathering, and the hop to the leader | 0 or 2 | 2.1 / 3.5 | 2.6 / 3.8 |
| the payee's check | | 0.1 / 0.7 | 0.1 / 0.2 |
| the beat | | 2.1 / 2.4 | 2.8 / 4.0 |
| to the follower's loop | 1 | 1.9 / 4.3 | 2.1 / 3.9 |
| its turn, lingering, and the log's queue | | 0.6 / 2.1 | 0.6 / 2.3 |
| its sync | 0.6 | 0.7 / 1.1 | 0.6 / 0.7 |
| until its loop hears of that | | 0.4 / 1.9 | 0.6 / 2.1 |
| to the leader's loop | 1 | 1.9 / 3.9 | 2.0 / 4.0 |
| applying | | 0.4 / 1.4 | 0.5 / 1.5 |
| the answer, through the relay | | 0.9 / 2.1 | 1.3 / 2.2 |
| **p50, p99** | | **12.0, 25.8** | **14.5, 27.3** |

A drill's delayed packets wait in their sender's loop. They were taken from there 0.2 late at the median and 2 to 3 at the p99, and then waited for the end of that pass. No real network does that, so part of both hops is the drill's.

## The machines

These are from the two runs at the top. The nodes have 21 cores.

| | the climb | the peak |
| --- | --- | --- |
| cores that the nodes used; the share that was idle | 13.3; 36% | 16.5; 20% |
| event loops: cores running; waiting for one | 7.6; 1.0 | 8.0; 1.6 |
| the edge | 3.9; 1.1 | 7.2; 1.3 |
| the logs | 1.0; 0.5 | 0.7; 0.5 |
| a loop's time: applying, copying and archiving | 15% | 19% |
| reading packets and requests | 17% | 16% |
| sending packets and answers | 13% | 10% |
| Raft, leading, payees, timers and effects | 15% | 20% |
| waiting for the next event | 40% | 35% |
| the disk: busy; MB a second; a sync's median and p99 | 75%; 266; 0.7, 3.0 | 57%; 157; 0.6, 3.4 |
| thousand packets a second: payee checks; clocks; Raft; deliveries | 17; 7; 9; 2 | 17; 12; 8; 5 |

No loop ever waits for the disk.

## Why the last were last

- **They were holds.** One payment in 50 opens a hold, and waited 10 ms longer than the rest.
- **They met a seal.** That is 1.3% of the two seconds around it, and their median is twice the usual one.
- **The cores were full for a moment.** In one run, 80% of the climb's slowest 1.5% fell in 7% of its time. Most of those moments had 8 to 16 leaders late together, and passes of 4 to 11 ms in any phase. In another, such moments had one more core of the archive's threads, 0.3 of the heap's, and 0.8 of handshakes, which callers begin once they wait.
- **The disk stalled.** In some runs the syncs of all nodes took 20 to 300 ms together.

## Twice the rate

Every rate was doubled, to 313,000 transfers a second, with 100,000 reads. Each row is one checked run of `027a0a10`'s code.

| machine | verdict | commit p50, p99 | moving p99 | longest wait | µs a call | shards | peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the same kind | passed | 47, 437 | 223 | 1,828 | 61 | 34 | 17,129 |
| an older EPYC, whose host took 2 to 19% of its time | **failed**: 202,637 writes waited over 2 s | 19,235, 48,693 | 46,793 | 83,859 | 63 | 26 | 15,181 |

Every answer was right in both. **Handshakes give way first**, in seconds 20 to 40: callers that wait open more connections, and those took about 2 cores. Then the nodes' cores are 85% busy, and loops and edges wait for one for a third to two thirds of the time that they run.
From second 60 the drill's own callers run 135 to 315 ms late at the p99, which is most of the tail there. On the older machine they fell 50 s behind, which is [bug 2321](../bugs/2321-twice-the-rush-falls-behind.md).

The loops took 7 cores at this rate, as they do at the rush's own, and as they did at night with 34 shards.

## Before and after

These checked runs took turns on one machine, with `cargo build --release`. **Its host starved all six**, so they show neither a gain nor a loss in any wait. A quiet host keeps the cores waiting for under 20 s.

| version | host's wait, s | verdict | moving p99 | commit p50, p99 | settle p99 | longest wait | nodes' CPU, s | peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `0765af22` | 872 | failed | 396 | 16, 190 | 280 | 2,414 | 1,793 | 13,524 |
| `83da7200` | 175 | passed | 30 | 13, 51 | 105 | 565 | 1,775 | 12,831 |
| `0765af22` | 652 | passed | 141 | 29, 103 | 159 | 560 | 1,737 | 13,691 |
| `83da7200` | 674 | passed | 519 | 23, 454 | 778 | 2,176 | 1,761 | 13,032 |
| `0765af22` | 902 | passed | 196 | 43, 186 | 292 | 635 | 1,707 | 13,730 |
| `83da7200` | 1,289 | failed | 1,696 | 148, 1,404 | 1,647 | 14,928 | 1,668 | 12,970 |

Both failed runs had waits of over 2 s. Their lists of promises were not kept. The new build's worst runs are worse than the old one's, and these runs cannot rule out that it bears a starved host less well.

The peak of memory is 5% lower in each pair. It now comes in the merges, when two shards hold the same accounts. While shards split it was 11,800 to 12,200 MiB, and had been 12,400 to 13,500.

### Again, on a quieter host

The same code then took turns once more, from release builds that were made beforehand. All six passed.

| version | host's wait, s | moving p99 | commit p50, p99 | settle p99 | longest wait | nodes' CPU, s | peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0765af22` | 25 | 38.6 | 13.6, 29.9 | 52 | 265 | 1,861 | 13,391 |
| `18d95d7e` | 6 | 39.3 | 13.7, 34.5 | 69 | 315 | 1,846 | 12,696 |
| `0765af22` | 2 | 40.2 | 12.6, 25.2 | 44 | 526 | 1,749 | 13,768 |
| `18d95d7e` | 2 | 26.7 | 12.7, 21.6 | 43 | 470 | 1,789 | 13,013 |
| `0765af22` | 5 | 32.2 | 13.1, 24.9 | 45 | 282 | 1,800 | 13,832 |
| `18d95d7e` | 114 | 30.0 | 15.7, 45.4 | 83 | 334 | 1,848 | 13,203 |

The moving p99's median is 30, against 39. But the ranges overlap, and the old build [has had 25 to 33](../decisions/busy-loops.md) on another day, so **no gain is proven**. The commit and settle p99s are worse in two pairs, of which only the last had a busier host. The CPU is the same, and memory is 5% lower again.
