# Full-size runs after the second pass

All ran on 32 EPYC cores that ran nothing else, with the data on their disk. Times are in ms. A run whose host kept its cores waiting for over 60 s counts for no target. Every run passed its checks.

## The short rush

In turn, with the seeds 311, 312 and 313.

| build | the host's delay, s | commit p50, p99, p99.9 | moving p50, p99, p99.9 | settle p99 | longest gap | nodes' CPU, s | memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `7ef9068b` | 189 | 4.4, 12, 22 | 5.4, 18, 32 | 28 | 23 | 1,402 | 12,628 |
| `a7d0b679` | 14 | 4.8, 9.9, 19 | 5.5, **15**, 25 | 27 | 18 | 1,273 | 9,981 |
| `7ef9068b` | 683 | 21, 902, 1,704 | 18, 156, 315 | 1,136 | 94 | 1,267 | 13,251 |
| `a7d0b679` | 314 | 6.8, 26, 111 | 7.9, **20**, 32 | 56 | 41 | 1,319 | 10,231 |
| `7ef9068b` | 260 | 7.5, 524, 1,042 | 8.1, 21, 30 | 583 | 25 | 1,366 | 12,854 |
| `a7d0b679` | 14 | 4.8, 9.1, 12 | 5.1, **11**, 16 | 26 | 25 | 1,253 | 10,096 |

Every run of `7ef9068b` had a busy host, so these show no gain in latency. The two quiet runs are level with [its quiet run of 14](after-the-first-pass.md#the-short-rush), where `828568b8` had 44 and 34. That regression's cause was never proven.
By the medians, memory is 0.79 times and CPU 0.93 times. CPU is 6% above that of `828568b8`, on another day's machine. Opening ran at 631,000 to 739,000 accounts a second, on two shards.

## One run each of `a7d0b679`

| | the host's delay, s | commit p50, p99 | moving p99 | settle p99 | over 300, in a million | generator's lag, p99 | CPU of nodes; of clients, s | memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `production-rush --tls --client-cores 21-31` | 5 | 7.9, 190 | 488 | 214 | 5,832 | 166 | 1,555; 733 | 10,702 |
| `production-rush --tls --http --client-cores 24-31` | 5 | 11, 4,135 | 114 | 4,155 | 70,703 | 4,121 | 1,884; 548 | 10,576 |
| `festival --tls --client-cores 24-31` | 30 | 210, 13,197 | 5,210 | 16,089 | 455,563 | 4,194 | 1,913; 759 | 19,767 |

**All three are worse than the best earlier runs**, which had moving p99s of [161 and 95](production-rush-and-festival.md), and [235](after-the-first-pass.md).

In both rushes the generator's lag is nearly the whole tail. In the binary one it came at 35 to 50 s and at 70 to 80 s, and the rest of the plateau had a worst second of 26 to 70. Over HTTPS it grew from 60 s until the load fell, so 8 cores were too few. The earlier run had 10.
This is also the first build that pins each process of clients to one core (`572c9d88`), which had been tried only at half size.

**The festival passes for the first time, with 23 splits and 15 merges, but it was not carried.** It reached the million at a p99 of 42 to 169. From 70 s the p99 was 9 to 26 s, until the load fell.
The nodes put their slow moments down to applying (562), being blocked in a sync (369), and syncing the log (277). `25cee360` fell behind on such a machine too, and `d0efe2d1` did not on the development machine. So it is not known whether this is a regression.
It made 23 splits where 14 reach 16 shards, so a backlog probably still causes splits.

The run with consumers of the feed was not reached.

## What is left to do

1. A salvage's window after clocks ran ahead, and seed 1987: [bug 233](../bugs/233-a-salvage-replays-by-dates-that-stepped-back.md). Its judge [allows too much](../verification/test-changes.md).
2. The generator at full size, pinned against unpinned, and with 10 cores over HTTPS. Until it keeps up, `production-rush` cannot show the ledger's tail. Beats of 6 ms would [free 10 to 20%](../decisions/single-calls.md#what-lost) of the nodes' CPU.
3. The festival from 70 s: its disk, and its splits under a backlog. Its variants over HTTP and with one merchant have not been played at full size.
4. [Checks of cold payees](a-hundred-and-twenty-machines.md#the-answers) in a large ledger. One shard makes [1.7 times the rate of 0.1.0](../decisions/bulk-and-pages.md), and a quiet node takes 0.05 of a core. A rebooted node is still copied afresh.
5. At full size: `short-rush --consumers 4`, `thousand-on-one` (a quarter of it passes), `own-rush`, `zone-out`, `reclaimed` and `peak-failover`. All the planted bugs. The times of the README's test command on two cores.
6. Bugs 122, 175 and 195, which are waits. Under other seeds, `steep-dusk-with-a-threshold`, `flood-meets-a-merge`, `dead-shard-refuses-only-its-own` and tests in `crowd` and `dead_shards` have failed.
7. Whether [our own framing of TLS records](../decisions/single-calls.md#tls-records) is worth 6% of the nodes' CPU.
