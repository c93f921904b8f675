# Three days, failovers and backups

Every run here passed its drill, on a virtual machine of 32 EPYC cores that ran nothing else of ours. Waits are in milliseconds. *The host's delay* is how long
the cores waited for the host's own during a whole drill, in core-seconds. [earlier-builds.md](earlier-builds.md) has the days of earlier builds.

## The day

`evening-rush.toml` on `ea3c195`, with its own seed. Each run offered 18,579,509 transfers, and made 15 splits and 13 merges.

| | first | second | third |
| --- | --- | --- | --- |
| `commit_ms` p50, p99, p99.9, longest | 8.3, 24.3, 51.5, 105 | 7.7, 34.5, 55.8, 96 | 8.8, 55.9, 76.6, 139 |
| `handoff_ms` | 9.9, 44.0, 73.6, 105 | 7.9, 20.7, 32.6, 50 | 9.2, 23.2, 33.7, 48 |
| `settle_ms` | 20.8, 44.4, 67.1, 134 | 20.0, 47.9, 71.5, 126 | 22.0, 89.0, 131, 193 |
| the worst 10 s | 48 | 55 | 75 |
| the worst single handoff's p99 | 74 | 23 | 30 |
| `longest_gap_ms` | 28.5 | 29.2 | 27.6 |
| missed taps | 0 | 0 | 0 |
| CPU, s | 2,352 | 2,370 | 2,322 |
| memory, GiB | 14.3 | 14.1 | 14.0 |
| shards and nodes in use at the end | 4, 9 | 4, 8 | 4, 8 |
| the clients' own lag, p99 | 3.1 | 2.9 | 3.5 |
| the host's delay | 756 | 786 | 797 |

In the first run the slowest seconds came while seven splits ran, from the 77th. In the other two they came at the peak, after the last split, so their low ratio of
moving payers to all is no sign that moving is free. Merges had a p99 of 4 to 7.

**No earlier build ran in turn with these**, so they show no gain or loss in waits or CPU. The host probably explains much: half an hour later, with a delay of 15,
`d2021c3` held the same peak at a p99 of 7 to 11 a second [between backups](#backups). That was another build and another scenario, so it is not a control.

[The plot](day.svg) is of the second run. It was drawn from a rounded copy of the series: waits to within 9%, and the load at every fifth second.

## Failovers

`peak-failover.toml` at full size on `ea3c195`, in turn with those days.

| | first | second | third |
| --- | --- | --- | --- |
| three kills: until the election | 59, 48, 61 | 133, 62, 91 | 61, 71, 67 |
| their payers' longest wait (target 150) | **234, 191, 216** | **487, 273, 262** | **232, 620, 316** |
| three pauses: until the election | 112, 117, 112 | 117, 119, 127 | 119, 125, 124 |
| their payers' longest wait (target 300) | 191, 221, 168 | 286, 180, 169 | **418, 1,037, 865** |
| faults of six in which the others' p99 doubled | **3** | **2** | **2** |
| the others' p99 just before a fault | 14 to 65 | 19 to 81 | 18 to 778 |
| the clients' own lag: p99, longest | 3, 35 | 11, 83 | 194, 509 |
| the host's delay | 263 | 463 | 476 |

A kill now brings an election in about half the time that a pause does, but **its payers wait no less, and all nine miss the target**. These waits are longer than
[those of `f36995d`](../decisions/failover.md#on-a-quiet-machine): 151 to 289 after a kill and 136 to 225 after a pause, with the others' p99 doubled in 3 cases of 18.
We have not shown whether the host or the build is the cause.

## A plain transfer, before and after the wallet's operations

The first minute of `short-rush.toml`, with a tenth of its accounts: 4,698,744 transfers, 14 splits and 15 s at the peak. The builds took turns.

```sh
sed 's/40_000_000/4_000_000/; s/^duration = 150/duration = 60/; /^\[expect/,/^merges/d' scenarios/short-rush.toml > minute.toml
pennyrail drill minute.toml --keep run --report minute.json
```

| | `c603094` | `d2021c3` |
| --- | --- | --- |
| `commit_ms` p50 | 3.7, 3.5, 4.0 | 3.4, 3.4, 3.5 |
| `commit_ms` p99 | 9.0, 8.2, 12.7 | 8.0, 8.4, 8.4 |
| `handoff_ms.p99` | 11.2, 9.9, 14.8 | 10.4, 12.8, 11.8 |
| `settle_ms.p99` | 23.6, 22.7, 29.1 | 21.8, 22.1, 22.5 |
| CPU, s | 540, 537, 526 | 494, 498, 505 |
| memory, MiB | 7,379, 7,063, 7,378 | 7,266, 7,410, 7,493 |
| the archive, MiB | 393, 384, 390 | 378, 393, 378 |
| all the run's files, MiB | 6,883, 6,765, 7,276 | 7,136, 7,295, 7,226 |
| the host's delay | 23, 7, 34 | 3, 2, at most 15 |

A plain transfer is no slower, and takes 7% less CPU. The median of memory is 0.4% higher and that of all files 5%, and the ranges of both overlap.
The later build also [wakes less often](../decisions/wake-ups.md), so this does not isolate the cost of [terms](../decisions/terms.md).

## Backups

One run of `rush-backup.toml` at full size on `d2021c3`. The host's delay was at most 15.

| a backup at | took, s | MiB | p50 before, during | p99 before, during | rise (target 25%) |
| --- | --- | --- | --- | --- | --- |
| 70 s | 14.5 | 1,748 | 4.7, 5.0 | 9.9, 15.7 | **59%** |
| 100 s | 16.2 | 2,215 | 4.0, 4.4 | 8.1, 14.7 | **81%** |
| 130 s | 16.6 | 2,231 | 4.0, 4.5 | 7.9, 14.9 | **88%** |

The p99 is raised in every second of a backup, to between 11 and 19, and not by one spike. [The cause](../decisions/backup-cost.md) was found later. The archive was a folder on the disk that held all the nodes' logs.
Over the whole run commits had a p99 of 15.6, and moving payers 42.9.

`pennyrail up --restore` on 12 nodes served the last backup's 40,200,065 accounts after **149 s**, and its audit added up.

## Failover on a quiet machine

One more run of `peak-failover.toml`, on `312ebaf` and 32 idle cores of another machine. The longest waits were 125, 140 and 126 ms after kills, and 132, 133 and 142 after pauses.
The others' p99 went from 5.6 to 8.0 ms at worst. It is one run, and both the machine and the build differ from those above.

## Two days on `6dd6edd`

These ran alone on the same kind of machine, after [the shared beats](../decisions/beats.md), and not in turn with any other build. Both passed. Latencies are in ms.

| seed | commit p99 | moving p99 | worst 10 s | longest gap | nodes' CPU, s | memory, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| 7411 | 8.9 | 33 | 52 | 75 | 1,822 | 12.4 |
| 9023 | 8.7 | 50 | 44 | 88 | 1,736 | 12.4 |

The commits' p99 and the memory meet their targets. **The moving payer's p99 has not fallen, and is now 3.7 and 5.7 times that of all.** The gap is three times as long as in the three days above. We have not traced either.
