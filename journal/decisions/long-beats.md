# Long beats

**The problem.** `production-rush` [filled 32 cores](../measurements/after-the-second-pass.md), and `short-rush` took 1,270 s of the nodes' CPU where 1,080 is the most allowed. The aim was a quarter less, with no longer a wait for a moving payer.
**At a level peak the serving threads take 15 to 22% less, which misses that.** Neither day was played at full size for this page.

## What a beat costs

Unless a section says otherwise, 12 nodes with 16 shards carried the rush's peak at a level 203,000 calls a second, from 10,000 connected callers among 4 million riders. They ran on 32 EPYC cores that ran nothing else, with data on the disk and no LTO.
`b4f332e5` has each design behind a switch, and the script that changed them every 2 s within one run. It was measured on a slightly earlier draft, with long beats forced. All three runs passed their checks.

These counts are for the whole cluster, over TLS in three zones.

| | for each beat of 3 ms | for 100 calls | the floor for a beat | for 100 calls, afterwards |
| --- | --- | --- | --- | --- |
| entries | 16 | 2.6 | 16 | 1.3 |
| syncs | 25 | 4.1 | 12 | 1.5 |
| passes of an event loop | 95 | 16 | 48 | 11 |
| wake-ups of all serving threads | 173 | 28 | about 84 | 19 |
| packets with Raft's messages | 48 | 7.9 | 48 | 4.0 |
| packets with only deliveries, payee checks and their answers | 80 | 13 | | 12 |
| deliveries | 77 | 13 | | 13 |
| questions about payees | 39 | 6.4 | | 5.8 |

The floor is four passes and one sync for each node, and a sync wakes the log's thread three times.

## What we tried

Cells have the cores of the event loops, the logs' threads and the edge's workers in three windows. Then come the median window's commit p50, commit p99 and settle p99, in ms.
Each of the first four rows adds to the one above. Each later row adds only itself to the fourth.

| | plain, one zone | TLS, three zones | HTTPS, three zones |
| --- | --- | --- | --- |
| before | 11.7, 11.2, 11.8; 5.3, 9.1, 26 | 11.4, 11.3, 11.3; 7.6, 31, 48 | 16.3, 16.3, 16.2; 11.2, 43, 58 |
| a delivery within a node waits for the beat | 12.1, 10.8, 12.3; 5.5, 9.5, 26 | 12.4, 11.2, 11.3; 7.6, 14, 33 | |
| **a leader's write waits for other zones' entries** | 11.7, 11.1, 12.1; 5.4, 9.7, 26 | 12.2, 10.8, 10.8; 7.5, 12, 33 | 16.4, 15.9, 15.8; 10.9, 16, 36 |
| **beats of 6 ms** | **9.3, 9.2, 9.2**; 7.6, 14, 35 | **10.2, 9.1, 9.5**; 9.7, 15, 40 | **14.2, 13.6, 13.8**; 12.9, 18, 41 |
| no packet wakes a node that has finished its beat | 9.0, 8.8, 8.6; 7.9, 16, 38 | | |
| callers are read only on the beat | 8.6, 8.9, 8.9; 7.8, 16, 39 | | |
| both of those | | 9.3, 8.8, 9.0; 9.8, 16, 43 | |
| passes only on multiples of 1.5 ms, and no write waits | 8.6, 9.2, 9.2; 9.7, 15, 39 | 8.6, 8.4, 8.4; 11.4, 19, 46 | 13.4, 13.1, 13.5; 14.0, 21, 45 |
| the loop rests for 1 ms after a crowd | 9.3, 9.3, 9.2; 7.8, 14, 35 | 9.5, 9.4, 9.2; 9.7, 15, 40 | |
| a wake-up for a held write or a delayed packet skips the turn | 9.3, 9.4, 9.4; 7.7, 15, 35 | 9.6, 9.0, 9.1; 9.6, 15, 40 | |
| a follower's write waits 1 ms | 9.1, 9.7, 10.2; 7.9, 14, 34 | | |
| half as many deliveries | 8.8, 9.6, 9.6; 7.9, 14, 44 | | |
| payee checks and their answers go only on a beat | 8.7, 9.4, 9.9; 7.8, 15, 42 | | |
| both of those | | 8.7, 8.7, 9.1; 9.7, 18, 57 | |
| workers rest for 1.2 ms | | 9.4, 9.7, 9.1; 9.9, 16, 41 | 13.5, 13.0, 13.0; 13.5, 19, 42 |
| workers wake only for mail, and every 3 ms ahead of the beat | | 9.4, 9.7, 9.4; 10.0, 17, 41 | 13.7, 13.4, 13.3; 13.6, 21, 43 |
| the relay gathers for twice as long | | | 14.1, 13.1, 13.4; 13.8, 20, 43 |

We kept the bold rows. The first row's two high p99s are unexplained, and we do not claim to have mended them: its windows always came just after beats had been shortened, and one of them first in the run.

- **Long beats save 12 to 22% by themselves.** They add 2 ms to the median, and 2.5 to 4 to the p99.
- **The leader's wait** takes a quarter off the syncs among zones, from 8,300 a second to 6,300. That is about 3% of the CPU, and no wait is longer.
- **The rest save 6% at most**, or 12% for the grid of passes among zones. Those that gain anything lengthen waits, mostly at nodes that cannot know whether the payer is moving: followers, payees' leaders and relays.
  Longer rests for HTTP's workers are the best of them, at 6% for 0.6 ms.

**Wrong guesses.** A profile at an eighth of the rate put a quarter of the time down to receipts, but halving the deliveries saved nothing at full size. And we took a node's deliveries to itself for the cause of
passes that follow at once on another. Holding them back removed almost none.

On 8 shared cores at a seventh of the rate, long beats saved only 7%. A full machine batches by itself, and spends what is freed on more passes.

## When beats are long

[The rule](../../docs/internals/flow-control.md#long-beats) goes by the node's own use of CPU. The machine's would have left `short-rush` alone, which does not fill it. The first draft failed two of the simulator's tests.

- It began long beats above half a core, and ended them under a quarter. After an overload they lasted at the old load, whose p99 was then 7 ms where it had been 3. The two bounds now differ only by what long beats save.
- Long beats cooled a hot node, so that it did not split. It would have split later, under more load and with short beats again, which is the worst case for its payers. Heat now counts what long beats save.

The draft also went to 6 ms from any interval. Doubling spares a machine whose commits take under a millisecond.

A caller that waits for each answer gets less done with long beats, and a node cannot tell such callers from others behind a relay. So it compares its rates of requests. Nodes do not compare at the same moments,
so in a large cluster whose callers all wait, each may see too small a difference, and keep long beats.

## The finished rule, on a small machine

`7c448712` and the new build ran in turn on 8 shared cores beside compilers, with data in memory. The new build has that day's other changes too.

| | before | after |
| --- | --- | --- |
| `small-rush`: the nodes' CPU, s | 92, 87, 93 | 82, 89, 88 |
| its commit p99, ms | 18, 18, 17 | 18, 21, 17 |
| its moving p99 | 23, 24, 22 | 22, 30, 19 |
| `bench --accounts 200000 --duration 10s`, thousand transfers a second | 43.3, 40.0, 39.6 | 35.7, 38.7, 41.0 |

That day has six splits in 30 s, and gains about 5%. Three runs do not show whether a moving payer's wait is the same.
The benchmark's 256 callers each wait for their answer, and lose about 6%, which is near the noise. One second of its ten is a trial of long beats, which should cost about that.
## Not built

- **The log on `io_uring`** has been [built and measured](log.md#io_uring-a-second-time), with its faults at the block device. Long beats leave it three eighths of the syncs to save on, and the logs' threads take 0.5 of a core in all.
- **Nothing here helps a node with under 1,100 requests a second.** On 8 shared cores, 12,000 calls a second over 16 shards took 5 cores, which is as much as 30,000 did. [A quiet node](quiet-nodes.md) is unchanged too.

## Beats, as tuned in `7e23de0a`

An entry costs three syncs and about a dozen wake-ups, whatever it holds. So all of a node's leaders propose together, on a **beat**. Beats are half a commit apart, and 1 to 3 ms.

A node with over 1,100 requests a second spaces them by about two commits, up to 3 ms, and puts them on whole multiples of their interval by the wall clock. Such nodes beat together as far as their
clocks agree, so that a follower gets all its leaders' entries at once. A write waits up to 0.4 ms while another group's entry is due, so that they share a sync. Clocks that disagree cost only that saving.
A leader's own entry counts for nothing until a follower has answered, so it may wait for half a commit, up to 2 ms. That lets it share a sync with entries from other zones.

### Long beats

A busy node that is short of CPU doubles its interval, to 6 ms at most. At the rush's peak that saves 12 to 22% of the CPU that serving takes. It adds about 2 ms to a commit's median, 3 to 4 to its p99, and 5 to 8 to the p99 of settling.

| beats | when |
| --- | --- |
| become long | Serving has taken over half a core for a second. |
| are short again | It takes under 0.4 of a core. |
| stay short | The node leads either side of a handoff, or did in the last 2 s. |
| are short for half a second | After the first second, then every 8 s, and whenever requests fall by 13%. |
| stay short for 30 s | Short beats brought 15% more requests, both before long ones and after. So callers who wait for each answer keep most of their rate. |

A node's heat is reckoned as if its beats were short, since they will be during a split.
