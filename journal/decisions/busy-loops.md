# Taking work off the loops, and what is in the tail

**The problem.** A moving payer's p99 in `production-rush` was 25 to 33 ms, for a target of 15. [The last study](moving-payers.md) blamed the six visits of a commit to loops that are busy for two thirds of the time.
**The target is still missed.** Taking work off the loops gained nothing. [The tables](../measurements/where-the-time-goes.md) have where the time goes, and the final runs.

## Method

The questions needed 32 cores that ran nothing else: where the time goes at full size, what each change gains there, and what gives way at twice the rate.

`7378be33` has every design behind a switch. Within a run of the real scenario, each switch was set at random every 0.3 to 0.5 s, and a robust regression gave its effect by itself.
Seven such runs had no LTO, on a host whose other tenants came and went. Two had the release build, on a steadier one. Two more of that build were starved by their host, for 866 and 2,263 s, and say nothing.
The regression puts a p99's error at 3 to 6%, but like runs differed by 15. So only an effect that repeats means anything.

## What each change gains by itself

Changes are in percent, one figure for each run. Those of the release build are bold.

| | moving p99 in the climb | commit p99 at the peak | CPU | kept |
| --- | --- | --- | --- | --- |
| checks of the clocks 3 ms apart, for 10 | -10, +3, **-3, -19** | -6, +10, **-8, -3** | about 0 | yes |
| those, and the next may begin before the last has ended | -1, -6 | 0, -26 | +1 | no |
| a time slice of 1 ms for the loop | -9, -8, -12, -6, **-13, +6** | +20, -3, +7, -5, **-1, 0** | -1 | yes |
| followers apply on another thread, across turns | -12, +5, +5, -1, **+1, +5** | -8, +8, -4, +15, **0, +10** | +1 to +6 | no |
| those threads never take a core from another | +4, +13 | -9, +10 | 0 | no |
| steps of a copy that are half as large, or less | -19, -16, -8, -11 | | -1 | no |
| each loop is pinned to a core | -10 | +8 | -6 | no |
| the archive's, the heap's and the door's threads run only on idle cores | -1, -1 | -8, -2 | +1 | no |
| no payee is checked (unsafe, as a bound) | +2, -5 | -15, -9 | -3 | no |
| the shipped log is not written (likewise) | -5, -6, **-1, -3** | -12, +7, **+2, -6** | 0 | no |

Shorter and longer rests, shorter beats, no lingering, a thread for the edge at all times, and the relay's gathering again gained nothing.

## Holds in the tail

Earlier studies timed only plain payments. But one payment in 50 opens a hold, and that waits for a check of the clocks which begins after it came. Checks were 10 ms apart, and one takes about 5, since the slowest of six nodes must answer.
So a hold's median was 21 or 22 ms. We first took holds for the whole of the slowest 1%. They are in a calm second, but over a run, leaving them out takes only 5 to 8% off the moving p99.

Checks now begin a beat apart. With 2 or 3 ms, a hold waited about 7 ms for its check, where a noisier run with 10 had 12. **It costs packets:** 11,000 a second in the climb, for 7,000, and up to 21,000 at the peak, for 12,000.
A leader with steady holds sends 2,000 questions a second at most, and sent 600.

`3b32ea9b` lets a second check begin while the first is open. That took the wait from 7.4 ms to 7.0, for more state in the code that judges the clocks, so it is not kept.

## Lending shards across turns lost

In `bf8e78fa` a follower lends its shard to a thread, and the loop goes on. The shard can be reached only through `Deref`, which waits for that thread, so no reader can see it half done. A payee's check waits in a queue, and a tick takes every shard back.

It did what it was built for. A loop's applying and copying fell from 141 ms in each second to 77 in the climb, and from 183 to 103 at the peak. It blocked for 9 to 12.
**No stage of a payment became shorter.** The wait after a sync was 0.44 ms with it and 0.42 without. The loops' wait for a core rose from 0.5 cores to 1.0 in the climb, and from 1.0 to 1.7 at the peak, which is about what they had given away.
Batches gained nothing either: 814,000 to 879,000 transfers a second on 12 nodes, against 874,000 to 936,000 with loans that end within a turn.

So the wrong guess was that a loop's long jobs make the waits. A loop makes 2,000 to 3,500 passes a second, and most of its time is in small steps. And a third of the cores being idle does not mean that a woken thread gets one. We suspect that these 32 cores are halves of 16, and could not check.

We did not build acknowledgements that leave from the log's thread. They could save the wait after a sync at most, which is 4% of the median and 7% of the p99.

## Smaller steps, and pinning

Smaller steps are the one change that gained in every run, while they are on. But the copy then takes twice as long, and twice as many splits overlap, so the machine does the same work in each second. [Whole runs](moving-payers.md#whole-runs-show-no-gain) have shown that before, and we did not repeat them.

Pinning helps only nodes that share a machine and agree on its cores. It would tune the drill, and not the ledger.

## The stalls of the disk

We suspected the shipped log. **The stalls come without it too.** With shipping off for whole runs, one still had syncs of 80 to 125 ms on all nodes together, another of 34 and a third of 19. With it on, the two baseline runs on the steadier host had none over 16.
The stalls come mostly while splits or merges write 230 to 300 MB a second to the one device that 12 nodes share. The logs have about 150 of that, snapshots 45 to 80, and the archive 27 to 50. They come in some runs and not in others, so the host has a part, which we cannot see.

Leaving out the shipped log's writes took 1 to 6% off the p99. Leaving out checkpoints, or the copies for the shipped log, took nothing off. So background writes can still delay a sync, since they share its device, and nothing here changed that.

## Memory

A node whose log grew by 5 MB a second gave no memory back, since [that pays at a festival's rate](festival.md). A split's parcels fill a log as fast, so nodes kept everything just when their givers had freed half a shard. One purge afterwards returned 968 MB, and took 85 ms.
The rule now counts commands. With the release build, the peak fell from 13,962 and 13,661 MiB to 12,653 to 12,929. Checkpoints still go by bytes.

Never purging saved no CPU, though it ended the loops' 1,000 page faults a second.

## What stands in the way

- **Two small classes use up the slowest 1%.** Holds are 2% of payments, and have a median of 20 ms. Payments at a seal are 1.3% of its window, with a median of 21 to 24. For a p99 of 15, both would have to become nearly as quick as the rest.
  A hold would need its check to overlap its commit. A seal would need the [waiting payments proposed behind the closing parcel](moving-payers.md#not-built). Both change what safety rests on, and neither was built.
- **The rest have a p99 of 25 ms or more by themselves,** in moments when the cores are full. Early in the climb, with the same code, it is 12 to 17. About half of the moving payments belong to the last nine splits, at 55 to 100% of the peak.
- **The loops' profile is flat.** At the peak, applying is 27%, sending and receiving in the kernel 16, and no other function has 4 by itself. Its cost follows passes, entries and packets, and not calls: at twice the rate the loops take no more.
- **A loop's cost still does not follow its load.** Ending all payee checks would save only 3%, so we did not gather them.
