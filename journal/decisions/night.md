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

## Released nodes, as tuned in `7e23de0a`

`fleet.rs` turns one survey of all nodes into advice on which to switch off or on.
The advice may be stale, so the guard is in the node:

1. A release is sent to the node itself. It refuses if it holds a replica, or if any route that it knows names it.
2. From then on it refuses every `Create`. A group that had already chosen it repairs itself, or, with no
   majority, is never activated, and its split is aborted.
3. It offers its release to the first shard's leader, who counts the machines, and writes a record with the intent `Released` in two rounds at the voters, as for a drain. Others then leave it out of gossip, surveys and copysets.
   A refusal is written too, and makes every copy of the offer void. Only after that does the node take replicas again, so one that gets no answer withdraws its offer until it has one.
4. When it next starts, it publishes `Serve`. Nobody will write to it first, so it asks 16 nodes in each round, released or not, until it has a route.

## Sizing, as tuned in `7e23de0a`

Each shard has three replicas, on different machines. So a cluster needs three machines, and without zones **four to repair
itself** or to let you drain one. Size the cluster to carry its peak with one zone gone. Leave headroom: on small machines an
overloaded cluster did not catch up while the load lasted. If your rush comes in much less than a minute, keep the shards
spread out: in the policy, set `merge_below` to 0 and raise `min_nodes`.

| | allow | from |
| --- | --- | --- |
| cores | 4 a node, for low latency. Six such nodes were half busy at 40,000 transfers a second; 32 of 5 cores were a third busy at 150,000 | long-run.md |
| | With 2 cores, allow 2,500 transfers a second for each machine, and as many shards as machines: 64 carried 160,000 at a p99 of 25 ms | many-small-machines.md |
| | With 1 core, allow 1,100 a second for each machine, and state `--capacity 1700`: 128 carried 142,000 at a p99 of 150 ms. On 863 the p99 at the peak was 250 to 700 ms, in a run whose answers were never checked | many-small-machines.md |
| | Under the ledger's own scaling, on 2 cores, 40,000 took 13 to 22 nodes, and 150,000 took 32, at a p99 of 46 to 94 ms | small-machines.md |
| memory | for each replica, 35 to 55 bytes an account and 100 to 180 for each transfer of the last minute, by the length of the ids; then three times that, for logs, splits and repairs | store.md |
| memory, while the archive is down | up to a quarter of `--memory` more, and twice that while others go on paying its shards | history.md |
| memory, while another node is down | up to an eighth of `--memory` more, or 72 MiB if that is more, for the log that the other node lacks | the journal |
| disk | a local SSD that honours `fsync`, as large as the memory, and of 20 GB at least | long-run.md |
| | For each 100,000 transfers a second, three replicas together write about 35 MB a second, and 55 during checkpoints and splits | festival.md |
| archive | 50 to 103 bytes a transfer, for ever: up to 9 GB a day for each 1,000 a second | archive-files.md |
| | Keep it near the nodes: while a node is away, its shards are as slow as the archive | log-marks.md |
| network | one region. A payment takes a round trip between nodes, and an election starts after 110 to 250 ms of silence | guarantees.md |

Forty million accounts at 150,000 transfers a second thus come to at most 3 replicas × (2.6 + 1.6) × 3 = 38 GB in all.
A run of that size also used 22 GB of disk. Opening accounts in bulk can take twice the usual memory for some minutes.

A restart reads the node's whole folder. At that size it takes 1 to 7 seconds in a cluster of 32 nodes, and up to 13 in one of 16. It takes longer at a node that has put off its checkpoints.
Beyond 10 seconds its replicas are replaced, which is safe but wasteful, so prefer more nodes to larger ones. These figures are from virtual machines:
play a scenario on your own before you rely on them.

### Memory at high rates

Memory bounds how long a busy shard answers retries without reading the archive, and how long it serves while the archive is down.
A shard may remember records in a 32nd of `--memory`, and keep unarchived ones in an eighth. All of a node's replicas together get a 16th and a quarter.
So with up to two replicas on a node:

| `--memory` | transfers a second on the shard | retries answered from memory | outage of the archive |
| --- | --- | --- | --- |
| 4 GiB | 10,000 | 60 s | 400 s |
| 16 GiB | 100,000 | 28 s | 120 s |
| 64 GiB | 100,000 | 60 s | 480 s |
| 64 GiB | 1,000,000 | 11 s | 48 s |

For a minute of outage, give a node 43 kB of `--memory` for each transfer a second that its replicas apply, or twice that if they are all on one shard.
For a minute of retries, give it 350 kB for each transfer a second on its busiest shard. An older retry gets the same answer, a few reads of the archive later.
