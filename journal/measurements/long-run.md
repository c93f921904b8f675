# Half an hour under load

**The question.** Does anything grow with age? The aim: over 30 minutes at 150,000 transfers a second on 40 million accounts,
memory, disk use, restart time and handoff time stay within 20% of what they were after the first 5.

**The answer.** They did: in the last five minutes memory was level, disk use +2%, restarts +2%, splits -10% and merges -3%. One stretch in between had restarts at +31%,
from which they came back. Two earlier runs, further down, had suggested that handoffs slow with age. They ran beside other work, and this one shows no such thing.

## At full size

```sh
cargo build --release && bench/long-run /tmp/long --seed 9153    # 45 minutes and 90 GB of memory
```

At `eea9c16`: 150,000 transfers a second on 40 million accounts, 16 nodes and 16 shards, on 26 cores of a machine of 32. The same 1.26 million accounts were split off and merged back
every 40 seconds, and a node was killed and restarted every 20. **Every promise held**, over 269,991,411 transfers, 13,494,512 reads, 45 splits, 45 merges, 90 kills and 901 audits.
The archive took 15 GB, or under 60 bytes a transfer with the opening of the accounts.

| minutes | 0-5 | **5-10** | 10-15 | 15-20 | 20-25 | 25-30 | last against 5-10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| memory of all nodes, GB: mean | 42.1 | 41.2 | 41.1 | 41.2 | 41.1 | 41.1 | 0% |
| folders of all nodes, GB: mean | 17.1 | 15.9 | 16.2 | 16.2 | 16.3 | 16.2 | +2% |
| restart, s: mean of 15 | 6.82 | 5.07 | 5.68 | 6.63 | 4.77 | 5.18 | +2% |
| median | 6.09 | 5.21 | 5.09 | 6.08 | 4.39 | 4.49 | -14% |
| longest | 12.7 | 8.4 | 10.7 | 11.7 | 9.0 | 8.1 | -5% |
| split, s: mean | 2.65 | 1.39 | 1.30 | 1.52 | 1.30 | 1.25 | -10% |
| merge, s: mean | 5.61 | 3.31 | 3.30 | 3.30 | 3.24 | 3.21 | -3% |
| p99 of a typical second, ms | 9.6 | 6.6 | 6.0 | 6.7 | 6.1 | 5.7 | |

- **Memory is level at the bulk load's peak**, since a busy node [gives none back](pacing.md#memory). That could hide a slow creep underneath, such as the half-size run had.
  It is 340 bytes an account a replica, of which the accounts take [62 to 65](../decisions/store.md).
- A compiler ran on the same cores in minutes 1 to 3, and single seconds then had a p99 of up to 1.3 s. So the whole run's p99 is 81 ms. After minute 5, none that the log shows was over 12.
- Four splits had a gap of 140 to 177 ms, all when the new leader's node had lately been restarted. That [led to the cause](pacing.md#the-gap-of-150-ms) of the day's longest gap.

## At a quarter of the size, on a late build

`bench/long-run DIR --scale 0.25 --seed 9261` at `4726587`, on 8 cores of a machine whose other 24 ran fault tests. **Every promise held**, over 67,499,952 transfers, 45 splits, 45 merges, 90 kills and 901 audits.
Commits had a p99 of 16 ms, and 15 while moving.

| means, by minutes | 0-5 | **5-10** | 10-15 | 15-20 | 20-25 | 25-30 | last against 5-10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| memory of all nodes, GB | 12.1 | 12.0 | 12.1 | 12.3 | 12.3 | 12.2 | +2% |
| folders of all nodes, GB | 5.4 | 7.0 | 7.2 | 7.2 | 7.3 | 7.1 | +2% |
| restart, s | 1.62 | 1.70 | 1.67 | **2.24** | 1.50 | 1.13 | -34% |
| split, s | 1.13 | 0.83 | 0.81 | 0.73 | 0.75 | 0.76 | -8% |
| merge, s | 1.89 | 1.68 | 1.62 | 1.65 | 1.53 | 1.51 | -10% |

Nothing grew with age. Restarts again left the 20% in one stretch, at +32%, and came back.

## On one machine, at half the size

```sh
cargo build --release && bench/long-run /tmp/long --scale 0.5 --seed 8842
```

At `4bb1fcc`: 75,000 transfers a second on 20 million accounts, 16 nodes and 16 shards, on 18 cores of a machine of 32. The full size filled those
cores, and we stopped it after 75 s. The other 14 ran builds and fault tests, most heavily in minutes 5 to 8 and from minute 14 on.
**Every promise held**, over 135,009,886 transfers, 6,750,891 reads, 45 splits, 45 merges, 90 kills and 901 audits. The archive took 7.2 GiB, or 57 bytes a
transfer with the opening of the accounts.

| minutes | 0-5 | **5-10** | 10-15 | 15-20 | 20-25 | 25-30 | last against 5-10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| memory of all nodes, GB: mean | 16.5 | 13.7 | 14.2 | 14.3 | 14.5 | 14.8 | +8% |
| most | 28.2 | 14.3 | 14.9 | 14.9 | 15.1 | 15.6 | +9% |
| folders of all nodes, GB: mean | 9.3 | 9.3 | 9.3 | 9.3 | 9.4 | 9.4 | +1% |
| restart, s: mean of 15 | 3.84 | 4.32 | 4.18 | 4.21 | 4.43 | 4.41 | +2% |
| longest | 5.1 | 5.7 | 6.2 | 7.1 | 7.5 | 6.6 | +17% |
| split, s: mean | 1.97 | 1.24 | 1.20 | 1.31 | 1.36 | 1.48 | +19% |
| median | 1.42 | 1.22 | 1.14 | 1.29 | 1.32 | 1.48 | **+21%** |
| merge, s: mean | 2.98 | 2.15 | 2.22 | 2.31 | 2.17 | 2.48 | +15% |
| median | 2.09 | 2.05 | 2.17 | 2.29 | 2.17 | 2.47 | **+20%** |

A copy [takes only the time that nodes can spare](pacing.md), so it measures how busy the machine is as much as how old the shard is. That may be the
whole rise, as the quieter run above suggests. Memory crept by about 0.2 GB in each five minutes and had not stopped; we do not know why.
Since this run a busy node [no longer gives memory back](pacing.md#memory), so it would stay nearer the peak of the first minutes.

## On separate machines, at full size

[`long-run.toml`](../../scenarios/long-run.toml) at `2240b52`, on virtual machines: 32 nodes of 5 cores, their core threads a third
busy, six machines of clients, and `s3s-fs`. The commands are those of [real-machines.md](../verification/real-machines.md). The network ran
through tunnels, and these machines' speeds differ by up to a factor of two.

Every 40 seconds the same 628,000 accounts were split off and merged back: 45 times each. Every 20 seconds one of five nodes was
killed, started at once, and timed until it answered: 90 times. The other 27 ran throughout, so that a leak would show.

| minutes | 0-5 | **5-10** | 10-15 † | 15-20 † | 20-25 | 25-30 | last against 5-10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| memory of all nodes, GB: mean | 31.9 | 32.8 | 33.7 | 35.1 | 35.1 | 35.0 | +7% |
| each node's peak, summed | 41.1 | 34.5 | 37.8 | 39.2 | 37.0 | 36.6 | +6% |
| of the 27 that never stopped: mean | 27.3 | 28.3 | 29.3 | 30.6 | 30.5 | 30.6 | +8% |
| folders of all nodes, GB: mean | 15.6 | 18.1 | 18.3 | 18.8 | 18.6 | 18.6 | +3% |
| each node's peak, summed | 19.4 | 20.8 | 21.2 | 22.4 | 21.1 | 21.6 | +4% |
| restart, s: mean of 15 | 3.26 | 2.93 | 3.36 | 3.14 | 3.86 | 3.49 | +19% |
| median | 3.07 | 2.89 | 3.10 | 2.98 | 3.07 | 3.50 | **+21%** |
| longest | 6.6 | 6.7 | 7.3 | 7.2 | 6.5 | 6.7 | +1% |
| split, begun to activated, s: median | 0.98 | 0.91 | 0.98 | 1.00 | 1.18 | 1.19 | **+31%** |
| merge | 1.60 | 1.56 | 1.55 | 1.97 | 1.89 | 2.02 | **+29%** |
| records of history on all replicas, millions | 48.2 | 53.4 | 51.6 | 53.9 | 53.1 | 53.1 | -1% |

† The breakdown, from 10:00 to 17:45. Before and after it the leaders counted the same 159,000 operations a second.

- **Memory** rose with the breakdown's backlog, did not all come back, and was level for the last 12 minutes. The node that
  led the reserve's shard kept a third more. In all it is 272 to 290 bytes an account a replica, with a minute of history, the logs'
  tails and the allocator's reserve. The accounts alone take [62 to 65](../decisions/store.md).
- **A restart** took 1.0 to 7.3 s, mostly by where in the cycle of checkpoints the kill fell. The mean of minutes 20 to 25 was +32%.
  We cannot tell a trend from chance with such a spread.
- **Handoffs** slowed, and we do not know why. What moves did not grow, but for a few links a bucket. The core threads were 12%
  busier after the breakdown than before, and copies are paced.
- **The archive** grew by **52 bytes a transfer**, to 15 GB.

## The breakdown

The first machine of clients played a sixth of the load and also watched all 32 nodes. When we looked, its tunnel had a whole core
and no more to give, while the other machines' had 60% of one. Its answers came late, its clients asked again, and it never
recovered, though no node was near its limit. After 17 minutes we stopped its clients and played their share from two other
machines. A run with a part missing cannot be judged.

It did find a fault in the ledger. Those retries came to outlive the retry window, so they searched the archive. The nodes then
had 8,000 connections open at the store, writes timed out, and the unarchived records rose from 5 to 35 million. They were
caught up within a minute or two of the clients' end. [old-keys.md](../decisions/old-keys.md#a-flood-of-them) has the mending, which has not
been tried against a store in that state. [retries.md](../decisions/retries.md) has why the clients never recovered.

## Six minutes, judged

The same machines and scenario with another seed, just before `ef0be30` and with its changes, and the load in twelve parts so that the
watcher had half a share. **Every promise held**, over 53,988,765 transfers, 2,700,124 reads, 9 splits, 9 merges, 18 kills and 181 audits.
The clients' clocks may have been 55 ms apart, so operations closer than that were allowed either order.

Commits took 10 ms at the median and 37 at p99; 33 at p99 while moving. The histories were 41 bytes an operation. The judge took
110 s and 6.9 GB on 8 cores, in [6 slices](../verification/checker.md). The whole half hour would be 18 slices, which we have not run.

## What archiving costs the commit path

Three more nodes, of 4 cores, took 20,000 transfers a second on 5 million accounts, with no handoffs. Their archive was cut off three
times for 40 s (`do = "cut"`, `from = "archive"`). Each figure is the median over a stretch's seconds, in ms.

| | p50 | p99 |
| --- | --- | --- |
| archiving, four stretches | 5.11, 4.87, 5.70, 5.29 | 10.6, 8.7, 12.0, 10.2 |
| cut off, three | 4.63, 4.93, 5.01 | 9.3, 9.0, 9.3 |
| the 20 s of catching up after each | 4.79, 5.28, 5.29 | 10.0, 13.3, 10.7 |

So archiving costs about 0.4 ms at the median and 1.2 ms at p99, which is no more than the stretches differ among themselves. It is a
lower bound: while cut off, shards still forget what was archived before.

## The earlier run

At `2ece1a2` the judge held every operation in memory, so we ran 40,000 transfers a second on 10 million accounts and six nodes of 4
cores, which were half busy. Every promise held over 72 million transfers. Against minutes 10 to 15, memory ended at +4%, disk use at +9%
and handoffs at +10%, but **restarts at +77%**, from six or seven in each stretch.

- Its first attempt was stopped after 8 minutes, as restarts took 10 to 38 s. The log was applied on one thread; each shard now has its own.
- After the bulk load, restarts still took 15 to 23 s: a checkpoint waited for the log to outgrow snapshots that had been full
  of history. Checkpoints now go by the shards' present size.
- One node lost its replicas and never got them back.
