# Switching machines off

**The problem.** The ledger emptied machines at night, but stopping one was a gamble: it could be chosen again at any moment, and
was probed for as long as it stayed off. And on [small machines](../measurements/small-machines.md) the policy took every machine that there was.
[docs/guides/scale.md](../../docs/guides/scale.md#switching-machines-off) says how it works now.

## Who may say that a node can stop

| design | why not, or why |
| --- | --- |
| Stop any idle node | A leader may have chosen it since the survey. Two nodes of a new group, stopped just after it is activated, cost its majority. |
| Drain it first | Any node accepts a drain, and leaders hear of it by gossip, so the race is only shorter. The scheduler must also undo the drain. |
| The node exits once it is not wanted | systemd would start it again, and it would be serving when its machine was stopped. Not built. |
| **The node agrees, and then refuses replicas until its process ends** | The check and the refusal are in one thread, so no timing matters. Starting it is the only undo. |

`tests/release.rs` in the simulator releases one to three nodes at 16 moments around a split that chooses them. One window is left: a released node
whose process restarts before its machine stops is serving again. Stopping it then is an ordinary failure of one node.

Since nobody writes to a released node, one that returns must find the cluster, and all the nodes that it knew to be on may be off. So it asks
nodes of every kind until it has a route.

## How hot is a small machine?

With 150 µs for each packet and 50 µs for each client's frame, a simulated leader is 49% busy at 500 operations a second and 87% at 3,000, and its
p99 is still 7 ms at 12,000. The load rises from 2,000 to 24,000 a second in 40 s, on 24 nodes that all stay on. One seed each:

| heat is | shards | nodes in use | p99 at the peak | wants more nodes before it needs them |
| --- | --- | --- | --- | --- |
| busy time, as before | 8 | **24** | 5.3 ms | always |
| busy time, less what it was at the lightest load that the node has led | 8 | **24** | 5.3 ms | always |
| the mean queueing delay, as a share of 2 ms, if that is less | 2 | 6 | 7.4 ms | never |
| **the share of a stated capacity**, here 12,000 | 4 | 12 | 5.7 ms | in proportion to the load |

The two that lost are in the commit "Release idle nodes, size the fleet, and try three ways to measure a small machine's heat", and were removed in the next.

- *Learning the overhead* fails because overhead is not constant. It grows with the load until turns run back to back, and only then does batching absorb more.
- *Queueing delay* used the fewest machines, and needs no setting. But it was 0.09 at 7,000 a second and 0.59 at 12,400, so a linear forecast from it is far too
  late for a copy of 5 s, let alone a start of 30. It would also delay splits on fast machines. We have no figures for it on real small machines.
- *A stated capacity* is a number that the operator must measure. **Without one the policy is as it was**, and takes all the small machines that are on.

## A day

`two_days_take_under_45_percent_of_the_peaks_machines` in the simulator's `tests/days.rs` has 48 such nodes with a capacity of 1,000, at a fifteenth of the real
load. Released nodes lose power, and take 30 s to start. The day is weighted as four hours of rush, six of midday on each side, and eight of night.

| machines on | night | morning, 27% of the peak | rush | afternoon | share of the peak's, held throughout |
| --- | --- | --- | --- | --- | --- |
| simulator, first day | 6 | 9 | 33 | 10 | **37%** |
| simulator, second day | 6 | 10 | 33 | 7 | **36%** |

Every payment was answered and checked, and no second had a p99 over 10 ms.

`scenarios/two-days.toml` plays two days on 24 real processes, which are killed when released. At `--scale 0.05`, with a load average of 60 to 100 on 32 cores, it **passed**:
all 1,341,137 transfers committed, through 30 splits and 31 merges, and the longest gap was 25 ms.

| machines on | night | end of midday | end of the rush | share | with midday's mean and the rush's most |
| --- | --- | --- | --- | --- | --- |
| first day | 4 | 7 | 18 | 44% | **50%** |
| second day | 4 | 4 | 19 | 34% | **47%** |
| with `PENNYRAIL_CAPACITY=900` and no thresholds: first day | 4 | 9 | 24 | 41% | **56%** |
| second day | 4 | 4 | 24 | 31% | **46%** |

That second run passed too, with every transfer committed. Its report lists one lost majority, of 0.14 ms, at 139 s. No machine had been stopped for half a minute, and some were
starting just then, so we think that the drill had not yet heard from them. We did not trace it.

A midday lasts 40 s, so most of it still has the machines that the morning's forecast asked for. The drill therefore does not settle the 45%.

## The shape of a large run

A million transfers a second on 900 nodes is beyond the simulator, so we ran parts of it, with a capacity of 600 unless stated, and memory that holds the night to eight shards on six nodes.

| run | what happened |
| --- | --- |
| 96 nodes, 200 to 18,000 a second in 60 s, and down in 10 | 66 shards at the peak, and 8 on 6 nodes 70 s after the fall. No second that we looked at had a p99 over 10 ms. |
| 300 nodes, from 256 shards with almost no load | 200 merges in 35 s, and 8 shards on 6 nodes after 110 s, with a `merge_after` of 8 s. 166 replicas moved on the way. |
| 48 nodes that a frame costs 300 µs, with a capacity of 2,000, from 500 to 24,000 a second in 30 s | 33 shards at the peak. Leaders were 92 to 98% busy, and no second that we looked at had a p99 over 11 ms. |
| 96 nodes with no stated capacity and 300 µs a packet, from 64 shards at 2,000 a second | 8 shards after 65 s, but on 14 nodes. |

These shards hold a few hundred accounts, so their copies take no time. The runs say nothing of whether real copies keep up with a rise.

## Wrong guesses

- **Thresholds in operations a second suit no machine below them.** A shard under 4,000 a second never split, and two under 3,000 always merged. They now shrink with the capacity.
- **Noise was taken for a steep rise.** The first large run had 87 shards at 14,700 a second, and the next 58. Two things changed between them: the allowance for noise in
  a trend now grows as a shard's count shrinks, and a follower's work is counted in transfers, where it had included deliveries and their acknowledgements.
- **The trend for splits cannot size a fleet.** It ignores a rise under 2% in 1.5 s, which is every real morning. So machines were wanted only once they were needed, and were
  released again as they arrived. The fleet goes by each shard's plain slope, summed over the cluster.

## What is left

- At midday one pair of shards merged and split again about every 35 s. A merge looks at the two shards' heat, and not at what else the receiver's node carries.
- Replicas gather while their shards still have merges ahead, so some are moved for nothing.
- With a `split_above`, a split does not wait for a cool node, and nothing moves a shard to a machine that arrives later. In the drill, 16 shards were on 10 nodes while 19 were on.
- No real small machine has run any of this.
