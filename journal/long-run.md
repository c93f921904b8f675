# Half an hour under load

**The question.** Does anything grow with age? The aim: over 30 minutes, memory, disk use, restart time and handoff time stay
within 20% of what they were after the first 5.

**The answer.** Memory, disk use and handoff time did. **Restart time did not:** it never returned to its early height,
but it varies by far more than 20%, and rose through the last 20 minutes.

## The run

[`long-run.toml`](../scenarios/long-run.toml) at `2ece1a2`: **40,000 transfers a second on 10 million accounts**, not the 150,000 on
40 million that we aim at. The checker holds the whole history on one machine. This one took 21 GB of the 32 that we had, and
the full rate would take about 75. Six nodes ran on separate virtual machines of 4 cores, their core threads about half busy, with
the clients and `s3s-fs` on two more. The commands are those of [real-machines.md](real-machines.md), with one part.

Every 40 seconds the same 625,000 accounts were split off and merged back. Between those, one node in turn was killed, started
at once, and timed until `/healthz` answered. Each node's resident memory and folder were sampled every 2 seconds.

Every promise held, over 72,010,257 transfers, 3,599,723 reads, 45 splits, 45 merges, 45 kills and 901 audits.

| minutes | 0-5 | **5-10** | 10-15 | 15-20 | 20-25 | 25-30 | last against 5-10, 10-15 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| memory of all nodes, GB: mean | 6.31 | 5.05 | 4.97 | 4.98 | 5.07 | 5.17 | +3%, +4% |
| each node's peak, summed | 12.5 | 10.3 | 5.61 | 5.89 | 6.20 | 6.43 | -37%, +15% |
| folders of all nodes, GB: mean | 7.82 | 5.72 | 4.46 | 4.56 | 4.75 | 4.88 | -15%, +9% |
| each node's peak, summed | 10.7 | 9.23 | 5.54 | 5.50 | 5.59 | 5.60 | -39%, +1% |
| restart of a node with replicas, s: mean | 7.0 | 8.2 | 3.1 | 4.3 | 4.5 | 5.5 | -33%, **+77%** |
| longest | 16.6 | 23.1 | 3.9 | 6.8 | 7.2 | 6.6 | -72%, **+68%** |
| split, begun to activated, s: median | 0.77 | 0.84 | 0.77 | 0.72 | 0.71 | 0.85 | +1%, +10% |
| merge | 0.68 | 0.84 | 0.74 | 0.82 | 0.80 | 0.75 | -11%, +1% |
| records of history on all replicas, millions | 22.6 | 14.3 | 14.3 | 14.3 | 14.2 | 14.2 | -1%, -1% |

Minutes 5 to 10 flatter the result, since they still hold the after-effects of opening the accounts. So the last column also
compares with the next five. The archive grew by **51 bytes a transfer**. A replica's accounts and its minute of history together
took 165 resident bytes an account; [store.md](store.md) measures the accounts alone.

## Restarts

A restart loads the snapshots and applies the log since, so it depends on where in the cycle of checkpoints the kill falls.
Snapshots stayed level, at about 310 MB for four replicas. From minute 10 a restart took 2.5 to 7.2 s. With six or seven in
each column, we cannot tell a trend from chance.

**The first attempt was stopped after 8 minutes.** Restarts took 10 to 38 s, and a node silent for 10 is replaced. The log was
applied on one thread. Each shard now has its own, which on the same folders gave 9.9 → 4.7, 6.7 → 3.4 and 3.6 → 2.2 s.

That was not enough, and two faults remain:

- **After a bulk load the log grows too long.** A checkpoint waits until the log outgrows the last snapshots. Those taken during the load
  were full of history, and three times their later size. So logs reached 900 MB, and three restarts in minutes 4 to 6 took
  15 to 23 s. Going by the shards' present size would mend it. A node with twice the accounts would be near 10 s even without a bulk load.
- **A node that lost its replicas did not get them back.** One held none from minute 6 to the end, but for the groups of
  splits, while two held six. Its restarts of 0.2 s are left out above.

Each node was restarted every 4 minutes, so this run would not show a slow leak within one process.

## What archiving costs the commit path

A second cluster of three such nodes took half the load on half the accounts, with no handoffs. Its archive was cut off three
times for 40 s (`do = "cut"`, `from = "archive"`). Each figure is the median over a stretch's seconds, in ms.

| | p50 | p99 |
| --- | --- | --- |
| archiving, four stretches | 4.03, 3.90, 3.90, 3.92 | 6.9, 6.2, 7.1, 7.4 |
| cut off, three | 4.04, 3.86, 3.78 | 6.3, 5.7, 6.0 |
| the 20 s of catching up after each | 3.95, 3.95, 3.79 | 6.8, 7.2, 6.5 |

So archiving costs the median nothing that we can measure, and the p99 about 0.9 ms. That is a lower bound: while cut off, shards
still forget what was archived before. Single seconds were far worse in both states, up to 1.4 s, for reasons that we did not
find. The network ran through tunnels, and these machines' speeds differ by up to a factor of two.
