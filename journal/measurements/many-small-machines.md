# A second series on 64 to 863 small machines

Servers are virtual machines of 2 cores, one node each. Clients run on machines of 4 cores, three for every eight servers, and the archive is one `s3s-fs`
on 8 cores. There is no TLS, and every answer was checked. Traffic goes through tunnels that use the machines' own cores. **Each row is one run**, and the same run differs
by half between sets of machines, so compare only within a table. [The overlay's page](../decisions/overlay.md) has an earlier set, with the designs that lost. Latencies are in ms.

The level load is 2,500 transfers a second for each machine, for 45 s, on fixed shards: nine in ten go to merchants, and the rest go to random riders and wait to settle.
**The control** is the same machines as separate ledgers of 8, all at once. Its figure is the median of their p99s.

## 64 machines, on `29c2ac1`

| | commit p50 / p99 | settle p50 / p99 | packets a machine sends a second |
| --- | --- | --- | --- |
| one ledger of 64 shards | 6.2 / **25.0** | 28 / **61** | 6,870 |
| the same, with payee checks waiting for a round like deliveries | 6.1 / 26.0 | 34 / 73 | 6,270 |
| the control | 5.3 / **17.4** | 15 / **33** | 7,020 |

The ratios to the control are 1.44 for commits, where the target is 1.25, and 1.87 for settling, where it is 2. On the earlier set `224d617` had 2.1 and 3.2.

### Late keys

The same load for 170 s. A second's p99 of fresh keys is averaged over seconds 10 to 60, and over 80 to 130.

| one transfer in twenty is | fresh p99, early and late | late keys, p50 / p99 / longest | unanswered |
| --- | --- | --- | --- |
| sent again 70 to 100 s later | 29.4 and 33.6 | 3.0 / 24 / 373 | 0 |
| a first attempt, an hour old | 28.1 and 28.9 | 5.0 / 25 / 136 | 0 |

`224d617` failed the first, with a p99 of 69 s. The second is the easy case: the ledger was minutes old, so few of those keys fell among forgotten dates.
`scenarios/late-for-hours.toml` has the hard one, and has run on one machine only.

## 120 machines, on `d08f0ea`

| | commit p50 / p99 | settle p50 / p99 | packets |
| --- | --- | --- | --- |
| `224d617`, 128 shards | 8.9 / 50.4 | 76 / 213 | 9,000 |
| 128 shards | 7.1 / **44.8** | 34 / **102** | 6,970 |
| 128 shards, with a split or merge begun every second | 7.0 / 39.5 | 32 / 87 | 7,110 |
| 512 shards | 9.8 / 52.4 | 41 / 118 | 6,780 |
| the control | 5.6 / **20.7** | 16 / **40** | 6,810 |

The ratios are 2.2 and 2.6, against 2.4 and 5.3 for `224d617`: **both targets are missed, and the commits' tail has hardly moved.** A machine now sends as many packets as in the control.
With 21 splits and 20 merges, a moving payer's p99 was 50.9, or 1.29 times the run's, and the longest gap was 50.

**Where the tail is.** Nodes log each commit or pass that takes over 25 ms. The five that logged most had 27 to 35 such lines, against a mean of 5. All five were among the eight that sent most packets,
which we take to be the eight that lead two shards. Those have an eighth of the payments, at twice the control's load. Two machines whose host took 75 to 82% of a core had 17 and 19. The control has such machines too, but
its median leaves them out. **The wrong guess** was that 512 shards would mend this by evening out the load. It was worse, and we did not find out why. With four times the streams and
four times the queues, nearly every receipt is a delivery of its own.

### A climb to 900,000 a second

The load rises for 60 s, from 1,800 clients. The p99 of a second, as it passed each rate:

| thousands a second | 100 | 200 | 310 | 400 | 430 | 490 | 520 | 600 | 700 | 810 | the end |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `224d617` | 37 | 46 | 53 | 100 | 65 | 84 | 100 | 178 | 253 | 392 | 614 |
| `d08f0ea` | 36 | 35 | 42 | 70 | 113 | 224 | 143 | 286 | 417 | 418 | 1,150 |

Every promise held in both. **The new build takes less within a p99 of 100, about 410,000 against 520,000, where the target is twice as much.** The cause is not known. We suspected the pacing of callers, which
begins at 5 ms of queueing, and forwarding. So we switched each off in turn, on another set of 32 machines, in a climb to 320,000 a second with `53ac193`:

| | commit p99 of the run | payments over 300 ms, per million | the p99 of a second first passed 100 at |
| --- | --- | --- | --- |
| `224d617` | 185 | 1,634 | 196,000 |
| the new build | 134 | 69 | 237,000 |
| with no pacing | 167 | 1,159 | 172,000 |
| with no forwarding | 166 | 916 | 173,000 |

At that size both help, so neither suspect is confirmed. The controls are still owed on 120 machines, where one run of each build may also be chance.

## How to repeat it

Start a node with `--drill` on each server, and follow [the guide to drills on a running cluster](../../docs/reference/scenarios.md#on-a-running-cluster). `scenarios/late-retries.toml` has the same mix of payments.
For the control, found one cluster on every eight servers, and give each its own machines of clients.

## What is left of the tail on 64 machines

Another set of 64, on `0f5ffec` with one suspect removed at a time. One run each.

| | commit p50 / p99 | the median shard's p99 | settle p99 |
| --- | --- | --- | --- |
| as it is | 6.5 / 27.6 | 26 | 64 |
| no payee checks | 6.4 / 26.8 | 23 | 48 |
| payee checks sent direct | 7.0 / 26.2 | 23 | 57 |
| at least 0.7 ms between passes | 7.7 / 30.3 | 25 | 70 |
| no payee checks, and rounds four times as long | 5.6 / 19.9 | 16 | 65 |
| the control: the median of 8 ledgers | 5.1 / 15.1 | 13 | 30 |
| the control: all of its payments pooled | 17.7 | | |

**The ratios are 1.8 and 2.1 on this set.** We expected the checks of a new cluster's merchants to be the tail, and they are not: removing them changed almost nothing. Deliveries are the larger part,
and sending fewer of them is paid for in settling. Part of the ratio is the statistic, since a median of ledgers leaves out the machines whose host is busy. In the first row the script that ran it may have removed the archive's folder.

## The long night on 32 machines

`long-night.toml` with no `--capacity`, on `0f5ffec`. The two runs were at the same time, on separate machines. In the first, a real-time process took 3 ms of every 10 from both cores of the night's six nodes.

| | commit p99 | longest | moving p99 | longest gap | over 300 ms | splits, merges | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| starved | 43 | 185 | 49 | 32 | 0 | 41, 41 | passed |
| plain | 34 | 264 | 43 | 44 | 0 | 37, 36 | **failed**, as below |

[An earlier starved run](../decisions/placement.md#splits-that-did-not-stop) had failed. Its notes do not say how the CPU was taken, so the two may differ in that as well as in the build.

The plain run reported three operations out of real-time order, each by 100.1 to 100.4 ms, when we had told the judge that the clients' clocks were within 100 ms. Measured minutes later, they were 127 ms apart:
they had drifted for 47 minutes. The histories were gone, so that run has no valid verdict on linearizability. Later runs set the clocks first, measured them afterwards (15 ms off at most), and allowed 50 ms.

## A day on 256 machines of one core

`million-a-second.toml` at a scale of 0.285: 11 million accounts, 285 clients, and 285,000 transfers a second at the peak, under the ledger's own policy. A node was killed or paused for 1 to 6 s about every 3 s,
and about half of those held replicas. All 17.8 million commits of each run were checked, and no run gave a wrong answer or left a call unanswered.

| build | `--capacity` | commit p50 / p99 | longest | moving p99 | longest gap | splits, merges | stalls of over 2 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `54420ab` | 4,000 | 82 / 1,071 | 88,867 | 6,705 | 21,383 | 279, 262 | **35** |
| `5270c0c`, with another seed and other faults | 2,000 | 63 / 510 | 5,173 | 1,280 | 3,302 | 443, 429 | **3** |
| `57b3a07` and `226bbb3`, with the first run's seed and faults | 4,000 | 82 / 845 | 9,208 | **1,258** | 183 | 253, 243 | 0 |

**The last run kept every promise, and misses the moving payer's 300 ms by four times.** It includes a longer beat that was then removed. The second run's seed has not been repeated.

- The first run's stalls were [the largest merchants'](../decisions/overlay.md#a-large-merchant-got-a-delivery-for-every-receipt).
- Two of the second's were [a herd of splits](../decisions/placement.md#herds). In the third, a leader had not heard a live follower for 10 s when the other was killed. **Its cause is not known.** Nodes now log
  a connection that does not open in time, and in the next run nearly all of 529 such lines were to or from one machine. That points at the network, but no control has shown it.
- At the peak the median machine was 69% busy and had 17% taken by its host. The node's process got 24%, and the tunnel and the kernel the rest. So 1,100 transfers a second leaves one such core no slack.
- The p99 is worst in the climb. With a capacity of 4,000 a shard splits at 2,600 a second, and these machines slow down from about 1,500: with 2,000, the p99 of a second stayed near 70 ms until 45,000 a second, against 480.
- On the plateau the p99 of a second was 200 to 280 ms.

To repeat it, start each node with `--drill --capacity 4000`, and [state the faults](../../docs/reference/scenarios.md#on-a-running-cluster) to the judge. Loading takes 45 s, and judging 95 s on 8 cores.

## The same day on 128 machines of one core, with the new gateways

`0167698` with `--capacity 1700`, at a scale of 0.142: 5.7 million accounts and 142,000 transfers a second at the peak, which is the same load for each machine as above. There were 85 faults, 62 of them on nodes with replicas.
One run. All 9.8 million operations were checked, and every promise held.

| commit p50 / p99 | longest | moving p99 | longest gap | settle p99 | splits, merges | most shards |
| --- | --- | --- | --- | --- | --- | --- |
| 43 / 143 | 822 | **140** | 138 | 250 | 156, 151 | 159 |

Until 35,000 a second the p99 of a second stayed under 75. At about 60,000 the median rose from 7 to 50, as callers [went through gateways](../decisions/gateways.md#the-caller-decides-and-stays), and on the plateau the p99 was 135 to 150.
The size, the capacity and the build all differ from the runs on 256, so this does not say which change helped.

## A million a second on 863 machines: run, and not checked

**This run has no verdict.** It shows that the ledger splits to nearly a thousand shards and merges back under load. It does not show that it was right.

`350bc7a` ran `million-a-second.toml` as written, with `--capacity 1700`, 40.2 million accounts and 1,000 clients. We had started 900 servers of one core. The provider took machines back all the while:
37 before the load, which left 863, and 11 more from then on. Our own 86 kills and pauses came on top, 49 of them on nodes with replicas. The drill was patched to pass over nodes that it could not reach at the start,
and the S3 server to list reliably. Neither patch was kept.

**One of the eight shards lost two replicas for good as the load began**, on `n108` and `n109`. So an eighth of the keys never answered, which is [the documented result](../../docs/concepts/guarantees.md) of losing a majority. Status named
that shard and those two nodes. The rest of the ledger went on, with 5.8 million credits waiting for the dead shard at the end.

| second | 30 | 60 | 90 | 105 | 120 | 130 | 135 to 170 | 180 | 195 | 210 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| offered, thousands a second | 10 | 42 | 167 | 333 | 667 | 1,000 | 1,000 to 500 | 190 | 43 | 4 |
| shards | 16 | 55 | 215 | 438 | 848 | 903 | 915 to 970 | 740 | 401 | 240 |
| p99 of what one of the 87 client processes had answered | 47 | 90 | 98 | 150 | 191 | 211 | 244 to 678 | 534 | 264 | 66 |

- There were 983 splits by second 210, and 1,927 handoffs in all.
- In a seventh of the recorded batches, **a moving payer's p99 was 244 ms** (153,531 payments; p50 61, p99.9 577, longest 6.9 s). That leaves out the dead range, which never moved. The median of all commits on the plateau was 83 to 95.
- On the plateau the median server was 69% busy and sent 2,500 packets a second. On 128 machines those were 69% and 2,440. So **what a machine does did not grow with the cluster**, though an eighth of the load was missing here. The latency did grow.
- The judge reads balances from the running cluster, slice by slice, and was waiting for the dead shard. We could pay for the machines no longer, and the 68.8 million recorded operations went with them.

**Our mistakes.** The machines took 45 minutes to start, where we had allowed 15, and we went on paying for them. The drill gives up if one listed node is gone, which cost two starts. And we had never tried the judge on a cluster with a dead shard.
Whoever repeats this should make `drill prepare` and `drill play` tolerate lost nodes first, and let the judge save the final balances, so that the machines can go before it begins.

**A suspect in the design.** `n108` and `n109` shared a shard because [copysets](../decisions/copysets.md) are made in address order. Machines with neighbouring addresses may well share a host or a rack, and we had given each its own `--machine`.
We do not know that these two did: neighbours were no commoner among the 48 lost machines than chance would make them. A large cluster [now uses an order by hash](../bugs/46-copysets-follow-address-order.md).
