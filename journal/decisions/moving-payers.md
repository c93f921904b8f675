# What a moving payer waits for

**The problem.** In `production-rush` over HTTPS, payments whose account is being moved have a p99 of 27 to 43 ms, where 15 is the aim.
[The last study](commit-path.md) had three nodes, so no payee was ever checked, and no handoff. This one has twelve nodes, the rush's full rate, and its splits.

## Method

`95fa436f` times one payment in 8 or 16 at 18 stages, and has each design behind a switch. `crates/xp/tools` there has the scripts. It was built without LTO, and ran on a virtual machine of 32 EPYC cores, with the callers on 11 of them.

- **The ramp** is the rush's rise, in 36 s, with 16 million riders, and then 10 s of the peak. It has 15 splits. It is steeper than the rush, so its figures are not the rush's.
- **The peak** has 16 fixed shards and 4 million riders.

Every 0.4 s each switch was set at random. A robust regression on the logarithm of each window's figures, with a cubic in time, then gives each switch's effect by itself.
A queue can outlast its window, so the errors are greater than those shown.

## Where the time goes

Cells are the means, in ms, of payments near the median / near the p99. A commit's stages are those of the later follower. The host kept the cores waiting for 3 and 6 s.

| | moving, in the ramp | all, at the peak |
| --- | --- | --- |
| the caller, both ways | 0.8 / 1.3 | 1.0 / 1.1 |
| until the edge has read it | 0.4 / 1.6 | 1.1 / 12.3 |
| gathering, and the hop to the leader's loop (2 ms of wire) | 2.4 / 6.2 | 3.3 / 13.8 |
| the payee's check, or the seal | 0.5 / 3.1 | 0.3 / 1.1 |
| the beat | 1.2 / 2.5 | 2.9 / 3.0 |
| to the follower's loop (1 ms of wire) | 2.5 / 7.6 | 3.2 / 4.3 |
| its turn, and lingering | 0.8 / 4.1 | 1.3 / 1.8 |
| its sync | 1.1 / 1.4 | 1.3 / 2.5 |
| until its loop hears of that | 0.5 / 3.0 | 1.1 / 1.7 |
| to the leader's loop (1 ms of wire) | 2.4 / 5.9 | 3.2 / 4.2 |
| applying | 0.7 / 4.5 | 0.9 / 1.4 |
| the answer, through the relay | 1.2 / 6.7 | 2.2 / 18.5 |
| **p50, p99** | **14.6, 50** | **21.8, 69** |

- **A commit visits an event loop six times**, and waits each time for whatever that is doing. In a split that is often a step of 5,000 to 10,000 records, which takes 1 to 2 ms at each of six replicas.
  The step also went first in an entry of payments, so the leader answered those only after it.
- **9 to 16% of the ramp's payments need a payee check.** There are 200,000 merchants, and most are paid for the first time then. So those payments are inside the p99.
- **At the peak the nodes' cores are 85% busy**, and the tail is the edge's: it writes answers for milliseconds on end. The loop takes 40 µs a call, and the edge 39.
  The loop's profile is flat: the kernel has 24%, the ledger 11, the allocator 9 and B-trees 9, and no function has 4.
- **The seal holds 1.3% of the payments in its two seconds**, and they wait twice the usual time. So it alone keeps that window's p99 well above the median.

## What each design gains by itself

Changes are in percent. The errors are about 5 and 9 in the ramp, and 2 and 3 at the peak. The host kept those runs' cores waiting for 28 and 11 s.

| | moving p50, p99 | peak p50, p99 | CPU |
| --- | --- | --- | --- |
| **followers apply while their disk syncs** | -11, -9 | -9, -7 | +1 |
| **a copy's steps wait for the beat, and follow its payments** | -4, -14 | | -1 |
| steps of 2,560 records, urgent ones too | -15, -21 | | +3 |
| **payees are checked in the asker's zone, at once** | -11, -14 | +1, +1 | 0 |
| the same, through the overlay's queues | | -4, -4 | -1 |
| beats of 2 ms | 0, +13 | +10, +13 | +2 |
| beats of 3 ms, never long | +6, +12 | +10, +16 | -1 |
| beats of 4 ms | | +2, +3 | 0 |
| no write lingers | 0, +2 | +7, +10 | -1 |
| relayed calls wake the loop before its beat | 0, +6 | +12, +23 | +2 |
| the loop never rests | | +1, +5 | -1 |
| syncs may follow each other at once | | -3, -3 | 0 |
| short time slices for the loop, the log and the edge | +21, +28 together | about -4, -4 each | +1 |
| each loop is pinned to a core | | -1, -6 | 0 |
| the overlay sends on every beat | | -6, -8 | +1 |
| the edge rests for 0.9 ms; never | | -10, -13; +9, +18 | 0 |
| the relay gathers half as long | | +5, +8 | +1 |

We kept the bold rows, and the log's short slice. A copy keeps its old priority while payments queue up or outrun it.
A seal now follows its beat's payments too, which are then not refused. That was not measured by itself.

**Wrong guesses.** Beats of 4 ms had been the one large gain on idle cores. On full ones, everything that wakes a thread sooner lengthens the waits, at the same CPU, since a full machine only moves its queues.
So [long beats](long-beats.md) now go by the machine: callers' sockets count towards them only while its cores are over 65% busy. That bound lies between the two measurements, and was not tuned.

## Whole runs show no gain

Six ramps of `1dbbee3a`, with 10 million riders, then took turns on another such machine, with the bold rows and smaller steps for splits that are not urgent, and without them. Each had 28 s of the peak, and passed.

| | the host's wait, s | moving p50, p99 | the seven splits before 25 s: their p99s | commit p50, p99 | the later splits' lengths, s |
| --- | --- | --- | --- | --- | --- |
| without | 4 | 16.6, 65 | 25 to 47 | 18.1, 55 | 1.4 to 4.3 |
| with | 17 | 15.6, 70 | 23 to 28 | 19.6, 71 | 2.1 to 4.9 |
| without | 23 | 16.4, 61 | 23 to 31 | 21.6, 72 | 1.2 to 3.3 |
| with | 72 | 23.6, 120 | 23 to 31 | 28.2, 154 | 2.0 to 8.5 |
| without | 9 | 17.2, 90 | 23 to 30 | 20.1, 71 | 0.9 to 4.8 |
| with | 72 | 24.7, 233 | 22 to 27 | 34.7, 219 | 2.0 to 7.5 |

**The new build's moving p99 is worse in each pair.** It had the busier host each time, so this shows neither a gain nor a loss. The stages that it aims at did shrink in its quietest run: at the median, a follower's lingering from 0.7 ms to 0.4, applying from 0.8 to 0.6, and the check from 0.6 to 0.3.
But the p99 belongs to the eight splits that come once the machine is full, and there every hop is long. **The limit is the CPU**: 86 µs a call takes 85% of the nodes' 21 cores.

**Smaller steps lost.** They shorten each wait, but a split takes nearly twice as long, so more of it falls in the peak. With 40 million riders that would be tens of seconds. So we took them out again, and what remains [shows no gain in the rush](../measurements/the-rush-after-the-commit-path.md) either.

The last 18 s of each run tried more switches. These are the means of the six runs' effects, whose errors are about 4 and 5.

| | peak p50, p99 | settle p95 |
| --- | --- | --- |
| **the log's thread has the shortest time slice** | -5, -6 | -7 |
| the loop has it | +2, +4 | +2 |
| beats of 4 ms | -1, +3 | +2 |
| syncs may follow each other at once | -5, -3 | -3 |
| the loop rests for 0.9 ms | 0, -5 | -3 |
| a payee's check wakes the loop | +1, +1 | 0 |
| deliveries leave on the next beat; at once | +4, +1; +5, +2 | +4; +4 |

We kept the first, which gained in both studies. Dropping the pause between syncs did too, but by less than the errors, and nodes that share a disk need it.

## Not built

- **Proposing the waiting payments behind the closing parcel.** The giver would pass them on at the seal, which spares them about 8 ms (estimated), and spares most of the others any wait.
  The receiver would have to admit payments for keys that it does not serve yet, and each check of holds, payees and ids reads the shard.
- **Followers that apply on another thread, across turns.** That would take a fifth off the loop (estimated). Ticks and payee checks read followers' shards, and would wait for them.
