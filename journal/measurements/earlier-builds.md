# The figures of earlier builds

This is the record of every headline run up to `905b9b6`, with its build and its seeds. [performance.md](../../docs/reference/performance.md) has only the latest figures.

Every run here had fsync and the archive on, and every answer checked. Waits are in milliseconds, from when a payment was due until its
final answer. All the machines were virtual, and **the same build's p99 differs severalfold with the host**, so the worse runs are here too.

Each aim has two levels, which were set beforehand: one that the ledger *must reach*, and one to *go for*. [scenarios.md](../../docs/reference/scenarios.md#the-report) defines the figures.
A *missed tap* is a payment that waited over 300 ms.

## The day

Night, rush and night again in five minutes, with 40 million accounts, 10,000 clients, one transfer a request, and 150,000 transfers and 50,000 reads a second at the peak. The 12 nodes, the
clients and one disk shared 32 Xeon cores. The ledger made 15 splits and 13 merges by itself, at the scenario's thresholds: above 20,000 operations a second, and below 8,000 for 15 s.

```sh
cargo run --release -- drill scenarios/evening-rush.toml --report rush.json    # 9 minutes, 15 GB of disk
bench/plot rush.json > day.svg
```

![Load, shards and wait over the day](earlier-day.svg)

| one run each | [baseline](baseline.md) | `1568dde` | `eea9c16` | `6dfb826` | `6804a45` | `e59c51f` | `95b60f3` | **`905b9b6`** | must reach | go for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `handoff_ms.p99` | 195 | 120 | 23 | 51 | 17 | 66 | 31 | **178** | 100 | twice a fixed layout's |
| `commit_ms` p99, p99.9 | 93, 252 | 70, 255 | 14, 50 | 13, 51 | 25.2, 64 | 29, 114 | 10, 66 | **33, 383** | 25, 100 | 5, 20 |
| `longest_gap_ms` | 138 | 170 | 161 | 61 | 75 | 43 | 27 | **162** | 100 | 10 |
| `settle_ms.p99` | 158 | 129 | 30 | 28 | 51 | 59 | 27 | **83** | 100 | 15 |
| missed taps a million | 545 | 605 | 0 | 0 | 0 | 22 | 0 | **2,045** | 100 | 0 |
| memory of all nodes, GiB | 26.4 | 21.2 | 23.4 | 21.1 | 20.9 | 20.9 | 21.2 | **21.4** | 24 | 12 |
| CPU of all nodes, s | 2,460 | 2,369 | 2,192 | 2,006 | 2,093 | 2,205 | 2,019 | **2,180** | | |

**The last run, which the plot shows, misses five of the seven figures that it must reach.** It is the worst since `1568dde`. Nearly all of that is nine seconds, from the 85th, in which up to four splits ran and one node's core thread took up to 150 ms a pass.
We did not capture why, and did not run it again. `e59c51f`'s run had one such node too, and no change since `95b60f3` is on a payment's usual path, but **we have not shown that it is chance**.
Of the last five runs, four met the aim for moving payers, and two that for the commits' p99.

## Against the baseline, in turn

[`short-rush.toml`](../../scenarios/short-rush.toml) at the full rate, cut to 12 million accounts and 135 s, on 32 EPYC cores that ran nothing else of ours.
The versions took turns on the same seeds, 8410 to 8412.

```sh
sed 's/40_000_000/12_000_000/; s/^duration = 150/duration = 135/' scenarios/short-rush.toml > day.toml
cargo run --release -- drill day.toml --seed 8410 --report day.json
```

| | baseline, `2617bca` | `fb383cf` |
| --- | --- | --- |
| `handoff_ms.p99` | 139, 155, 122 | **20, 17, 17** |
| `commit_ms` p99 | 49, 68, 67 | 30, 34, 40: **missed** |
| `commit_ms` p99.9 | 118, 147, 138 | 78, 98, **108** |
| `longest_gap_ms` | 127, 145, 68 | 10, 10, 12 |
| `settle_ms.p99` | 88, 109, 104 | 46, 56, 60 |
| missed taps a million | 17, 0, 0 | 0, 0, 0 |
| memory, GiB | 17.5, 17.5, 17.4 | 12.7, 12.1, 12.2 |
| CPU, s | 1,607, 1,558, 1,564 | 1,348, 1,348, 1,341 |

The host kept the baseline's cores waiting longer, for 11 to 72 s a run against 3. And each version runs its own clients, whose lag fell from 12 ms to 1.4, so not all of the gain is the nodes'.

The same again for `6804a45`, on seeds 8430 to 8432. The host again kept the baseline waiting longer, for 84 to 286 s against 4 to 63.

| | baseline | `6804a45` |
| --- | --- | --- |
| `handoff_ms.p99` | 111, 88, 70 | **35, 46, 15** |
| `commit_ms` p99 | 48, 50, 49 | 25.5, 27, 29: **missed** |
| `longest_gap_ms` | 125, 62, 87 | 15, 11, 18 |
| `settle_ms.p99` | 82, 87, 87 | 38, 40, 48 |

And for `e59c51f`, on seeds 8440 to 8442. The host kept the baseline's first run waiting for 103 s, and every other for 2 to 12.

| | baseline | `e59c51f` |
| --- | --- | --- |
| `handoff_ms.p99` | 114, 77, 97 | **23, 44, 48** |
| `commit_ms` p99 | 60, 59, 46 | 33, 41, 29: **missed** |
| `commit_ms` p99.9 | 148, 155, 127 | 80, 98, 75 |
| `longest_gap_ms` | 92, 85, 129 | 25, 10, 15 |
| `settle_ms.p99` | 103, 115, 75 | 51, 56, 43 |

**The last such comparison is of `905b9b6`**, on seeds 8450 to 8452. It ran on the Xeon of [the day](#the-day), with nothing else of ours running, and so cannot be set beside the tables above.
The baseline's own clients lagged by 5 to 11 ms at their p99, and the new ones by under 0.5.

| | baseline | `905b9b6` |
| --- | --- | --- |
| `handoff_ms.p99` | 324, 315, 396 | **18, 37, 21** |
| `commit_ms` p99 | 169, 167, 324 | 23, **36, 39: missed** |
| `commit_ms` p99.9 | 489, 528, 891 | 73, **155, 129: missed** |
| `longest_gap_ms` | 201, 179, 335 | 28, 36, 27 |
| `settle_ms.p99` | 279, 312, 528 | 42, 73, 58 |
| missed taps a million | 3,923, 4,200, 10,929 | 0, **144**, 0 |
| memory, GiB | 17.9, 17.2, 18.0 | 12.0, 12.2, 12.3 |
| CPU, s | 1,532, 1,496, 1,477 | 1,161, 1,251, 1,147 |

**Against a fixed layout.** `fb383cf` then played that day in turn with the same load on 16 shards that never moved, on seeds 8420 to 8422.

| | 16 fixed shards | splitting and merging |
| --- | --- | --- |
| `commit_ms` p99 | 38, 36, 36 | 26, 30, 35 |
| `handoff_ms.p99` | | 29, 29, 35 |
| `longest_gap_ms` | | 14, 60, 15 |

So on that machine a payer who is being moved waits no longer than one does on a fixed layout, where the aim was twice. The commits' p99 misses 25 there with or without handoffs; we suspect
[busy threads that share a core](speed.md), and have not shown it.

## Hot accounts, surges and failed leaders

One run each of `6dfb826`, unless it says otherwise, on the 32 Xeon cores: `pennyrail drill scenarios/NAME.toml`.

- **`hot-account`:** commits had a p99 of 4.0 and a p99.9 of 15, settling a p99 of 7.5, and the longest gap was 6. On `905b9b6` commits had 3.3 and 9.
- **`surge`**, from 4,000 to 150,000 a second in 10 s: the worst second's p99 was 210, and 30 s after the step it was 4. The aim is to be back under 25 by then, which is met with **no time to spare**: the second before had 76, and most
  of those up to 22 s after the step had 40 or more. The policy moved two followers at the peak to free their nodes, and undid a split, though none of that was worth a copy just then. `eea9c16` moved
  followers too, and was under 25 from 13 s after the step in all seconds but two.
  On `95b60f3`, with only 20 cores, the worst second had 100, and most were under 25 from 6 s after the step. But one that came 31 s after it had **95, which misses the aim**.
  On `905b9b6` the worst second had 100, and every one from 20 s after the step was under 25.
- **`peak-failover`:** three leaders were killed and three paused at the peak. Their payers waited 340 to 365 ms at most after a kill, and 466 to 777 after a pause: within the second, but not within 300.
  The others' p99 should less than double. It did in four cases, and **missed in two**, going from 17.5 to 36 and from 10 to 227. In that run it also reached 98 before any fault.
  Pauses took 374 ms at most before clients [became more patient](../decisions/retries.md).
  On `905b9b6` the payers waited 339 to 369 after a kill and 464 to 566 after a pause, and the others' p99 again doubled in two cases of six.

## TLS

The same day on `eea9c16` with `--tls`, for clients and between nodes. One run each, so the waits' difference is partly chance.

| | `handoff_ms.p99` | `commit_ms` p99, p99.9 | longest gap | `settle_ms.p99` | missed taps a million | memory, GiB | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 23 | 14, 50 | 161 | 30 | 0 | 23.4 | 2,192 |
| TLS | 30 | **53, 156** | **160** | 97 | 1 | **25.6** | 2,502 |

So TLS costs 14% more CPU, and with it the commits' waits and the memory miss their aims too.

An attempt to compare them in turn told little. We ran the short day with and without `--tls` three times each, on a host that kept our cores waiting
for 100 to 1,260 s a run. Commits had a p99 of 660, 170 and 76 without it, and 303 and 601 with it, for 10% and 3% more CPU. In the other run with TLS, when the
host was at its worst, the clients fell 50 s behind and **two promises broke**; we did not keep which. A connection takes [3.7 KB](../decisions/security.md) at the node.

## Against PostgreSQL

`bench/compare`, side by side on 14 EPYC cores, three runs each. [peers.md](peers.md) has them all, and why only the ratios carry over.

| | PostgreSQL | Pennyrail | aim |
| --- | --- | --- | --- |
| one transfer a request: CPU-seconds a million | 526-549 | 44-52 | a sixth: met |
| 300 hot merchants: transfers a second | 3,500-4,500 | 116,000-124,000 | 25 times: met |
| batched: transfers a second | 103,000-160,000 | 1,028,000-1,159,000 | a million: met, narrowly |
| batched: CPU-seconds a million | 61-67 | 10.8-12.0 | 5: **missed 2.2 to 2.4 times over** |

The batched rows are of `990508c`, with 24 nodes and 8 shards, for 20 s, and on a faster machine than the rows above. With 12 nodes and 4 shards it did
963,000 to 1,054,000 there, and `9971ea3` did 871,000 to 924,000. An older build did 620,000 on the slower machine, where **this one would very likely miss a million**.

## Small machines, and many

These had 2 cores each. Their network ran through a tunnel in user space, which took more of those cores than the ledger did. [The slowest machine sets the p99](packets.md), and **the aims for waits and for scaling out are missed.**

[The day at full size](small-machines.md) on 32 of them, under the ledger's own policy, after a night long enough for the shards to gather (`long-night.toml`). One run each, and all passed.

| build | nodes at dusk | `commit_ms` p99, p99.9 | `handoff_ms.p99` | longest gap | `settle_ms.p99` | missed taps a million | node-seconds, of all held throughout |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `3143675`, with fewer machines of clients | 3 | **98, 296** | **322** | **271** | **178** | **961** | 60% |
| near `cf92103` | 7 | **46**, 70 | 76 | 33 | **151** | 68 | 65% |
| near `9fd13f0` | 6 | **55**, 88 | 80 | 27 | **181** | 20 | 65% |
| `e59c51f`, on other and noisy machines | 6 | **94, 171** | **156** | 92 | **289** | 57 | 64% |
| `4ada74d`, on others as noisy | 7 | **81, 169** | **213** | **166** | **303** | **219** | 66% |
| must reach | | 25, 100 | 100 | 100 | 100 | 100 | |

- The commits' p99 misses by a factor of two to four, and the settling's by 1.5 to 3. The latest run missed all six figures. The tunnel takes most of a leader's CPU, and with 41 shards a receipt waits up to 75 ms for its turn.
- An older build **failed** this day from 3 nodes, with waits of 206 s. The night now keeps six. But **with 60% of a core taken from each of the night's nodes, waits still reached 147 s**, and the commits' p99 14 s.
  That run passed its drill, which does not judge promise 12.
- Midday took 16 machines and the night 6, at a p99 of 28. So a 24-hour day would use **48%** of 32 machines held throughout. The aim is 60%.
- [Scaling out](scale.md): within a p99 of 25, 8 machines took 24,000 a second in one run of three, 32 took 16,000 and 104 took 26,000, far from 70% of linear.
  104 machines took 200,000 at a p99 of 59. On `4726587` we ran only the 8 again: 24,000 at 23.
- 1,008 nodes found each other in 3 s and idled at under 1% of a core each. On 144 small cores they carried 12,700 transfers a second through 352 splits and 379 merges, with 535 shards at most,
  at a p99 of 29 (64 while moving, 76 to settle), in [one run](scale.md#the-same-run-mended). That took half the cores, or 6 ms of CPU a transfer. Two earlier builds failed it.
  `4ada74d` passed it too, at 32 (57 and 87).
- [Twelve machines](../verification/real-machines.md) on `4726587` passed through power cuts, partitions, lost packets and a destroyed machine, with 211 splits and 210 merges. Cutting the power of all for 5 s made payments wait up to 10 s.
  Under the other faults the worst p99 of a second was 425.
- The day and the thousand nodes were last run on `4ada74d`, five fixes before `4726587`. `small-machines.toml` and `quiet-hours.toml` ran on such machines only with older builds.

## Stalls on saturated machines

The time promises have been broken on machines with no time to spare. No answer about money was wrong in any of these runs.

- **A crowded machine leaves promise 8 little margin.** With about four runnable threads to a core, and many retries of
  forgotten keys, a shard once [stalled](../verification/independent-check.md#earlier-rounds) for 1.3 seconds. A likely cause was
  mended, and in one repeat of the same two runs the longest stall was 0.8 seconds. That does not prove the cause, and a drill on an
  overloaded machine has [stalled since](../verification/test-changes.md#the-sixth-check). Older builds broke 7 and 9 as well, with
  stalls of up to 5 seconds.
- **With 1,008 nodes on 144 full cores, [ranges stalled](scale.md#a-thousand-nodes) for up to 9 seconds.** That
  run now takes half of those cores, and passes. Nothing was added that would keep the promises if they were full again.
- **A steep rush can outrun very slow machines.** When the night's shards had gathered on three nodes of 2 cores, it
  [stalled two ranges](small-machines.md#what-did-not-dusk-from-three-nodes) for 6 and 7 seconds. They now stay on
  six, and that day passes, though on machines where the older build passed too. With 60% of a core taken from each it still
  passed, but [payments waited up to 147 seconds](small-machines.md#slow-machines-among-the-nights).

## Sizing

Two runs with 40 million accounts at 150,000 transfers a second, made when a remembered transfer took about twice the memory that it does now, needed 41 to 42 GB of
memory and 22 GB of disk. A restart took 1 to 7 seconds in the run on 32 nodes, and up to 13 in the one on 16.

## The figures that release 0.1.0 published

`docs/reference/performance.md` had these at `7ef9068b`, several builds' side by side. It now keeps one figure for each thing.

### The day

Night, rush hour and night again in five minutes: 40 million accounts, 10,000 clients and one transfer a request, with 150,000 transfers and 50,000 reads a second at
the peak. The 12 nodes, the clients and one disk shared 32 EPYC cores, without TLS. The ledger made 15 splits and 13 merges by itself, at the scenario's thresholds.

```sh
cargo run --release -- drill scenarios/evening-rush.toml --report rush.json    # 9 minutes, 15 GB of disk
bench/plot rush.json > day.svg
```

![Load, shards and latency over the day](day.svg)

The plot shows the second of three runs. A target is met only if all three meet it.

| | three runs | target | stretch |
| --- | --- | --- | --- |
| commit p99 while the payer's account is moved | 44, 21, 23 | | |
| that, over the p99 of all commits | 1.8, 0.6, 0.4 (**missed**) | 1.25 | 1.1 |
| the worst single handoff's p99 | 74, 23, 30 (**missed**) | 25 | |
| commit p99 | 24, 35, 56 (**missed**) | 13 | 5 |
| commit p99 in the worst 10 s | 48, 55, 75 (**missed**) | half of an earlier build's 65 to 119 | 10 |
| commit p99.9 | 52, 56, 77 | 100 | 20 |
| longest pause of a moving range | 29, 29, 28 (**missed**) | 20 | 5 |
| settle p99 | 44, 48, 89 | 100 | 15 |
| payments over 300 ms, per million | 0, 0, 0 | 100 | 0 |
| memory of all nodes, GiB | 14.3, 14.1, 14.0 (**missed**) | 13 | 10 |
| CPU of all nodes, s | 2,352, 2,370, 2,322 (**missed**) | 1,320 | 730 |

The host was busy: it kept the cores waiting for about 780 core-seconds a run. The targets for the p99 and for CPU come from an earlier build's runs on another machine.
[The journal](three-days.md) has the details.

A later build ran the day once, also on a busy host: 2,141 s of CPU (**missed**), 12.5 GiB, and a commit p99 of 21 (**missed**). On a shortened day it took 0.82 times the CPU of the build that
the targets come from, where the target is 0.6 (**missed**), with a p99 of 9 against 34. [The journal](../decisions/beats.md#the-day) has those runs.

### Backups

[Three runs](../decisions/backup-cost.md#the-result) of `rush-backup.toml`, which takes three backups of 40 million accounts at the peak, on 32 EPYC cores. The archive is on the logs' disk.

| | measured | target |
| --- | --- | --- |
| the rise in commit p99 during each backup, in the worst run | 25%, 48% and 68% (**missed**) | 25% |
| in the other two, whose host was quieter | 11% at most | 25% |
| a backup, of 1.7 to 2.2 GiB | 15 to 17 s | |
| restoring one on 12 nodes, until it serves | 149 s, in one run of an earlier build | a few minutes |

### Failed, slow and overloaded nodes

On 32 cores, with `pennyrail drill scenarios/NAME.toml`. `peak-failover` ran three times, and the others once.

| scenario | measured | target |
| --- | --- | --- |
| `peak-failover`: the longest latency of a killed leader's payers | 191 to 620 (**missed** in all 9), on the day's busy host | 150 |
| the same for a paused leader | 168 to 286 in two runs, and 418 to 1,037 (**missed**) in the third, whose clients themselves lagged by up to 509 | 300 |
| all other payers | Their p99 doubled in 7 cases of 18 (**missed**) | less than double |
| `stuttering-leader`, `lossy-leader` | The slow node led nothing after 0.6 s and 1.5 s. The p99 was then within 1.5 times normal | 3 s, 1.5 times |
| `peak-failover`, once more on a quiet machine | Kills took 125 to 140, and pauses 132 to 142. The others' p99 rose by 44% at most | as above |
| `thin-crowd` | One run on a shared machine: normal 3 s after the load fell, and no second committed less than it takes promptly. The longest wait was 10 s | 5 s, 90% |

### TLS

This section and the one on PostgreSQL are of an earlier build. The full day with `--tls`, for clients and between nodes, beside a plain run of the same build. With one run each, the difference in latency is partly chance.

| | commit p99 while moved | commit p99, p99.9 | settle p99 | memory, GiB | CPU, s |
| --- | --- | --- | --- | --- | --- |
| plain | 23 | 14, 50 | 30 | 23.4 | 2,192 |
| TLS | 30 | 53, 156 (**missed**) | 97 | 25.6 (**missed**) | 2,502 |

### Over HTTP

The latest build ran a shortened day with TLS once over each protocol: two minutes and 8 million accounts, at the same rates.

| | commit p50, p99 | payments over 300 ms, per million | CPU, s |
| --- | --- | --- | --- |
| `--tls` | 5, 78 | 4 | 982 |
| `--tls --http` | 15, 315 (**missed**: the target is twice the row above) | 11,329 (**missed**) | 1,391 |

Beside PostgreSQL, batches ran at 1,028,000 to 1,159,000 a second and 10.8 to 12.0 CPU-seconds a million. A later build did 1,000,000 at 11.5, in runs of 10 s.
On 64 machines under a rising load, the build before gateways passed a p99 of 100 ms at 300,000 a second, and ended at 4,600 ms.

## The stalls that 0.1.0 listed

This table stood in `guarantees.md` at `7ef9068b`.

| condition | worst seen | status |
| --- | --- | --- |
| About four runnable threads to a core | A stall of 1.3 s, where fast failover (promise 8) allows 1 s | A likely cause is fixed, but that is not proven, and stalls have recurred on overloaded machines. |
| 1,008 nodes on 144 saturated cores | Stalls of up to 9 s | The same load now needs half of those cores. Nothing protects the promises if they saturate again. |
| A steep rise in load, on 2-core machines that have each lost 60% of a core | Latencies of up to 147 s | The latest such run waited 185 ms at most. `starved-night.toml` passes, but [fails on a crowded machine](../decisions/flow-control.md#is-it-the-machine-when-starved-night-fails) where its nodes get half of the CPU that they need. |
| 256 machines of one core, with a fault every 3 s | Stalls of up to 21 s | Two causes are fixed, and [the last run](../measurements/many-small-machines.md#a-day-on-256-machines-of-one-core) had no stall. One stall of 5 s is unexplained. |
| A flood during a split, with 36 nodes on 20 cores | A range was sealed for 2.06 s (promise 7), and batches waited up to 11 s (promise 12) | Not mended. [The same run](../verification/independent-check-at-scale.md) with the machine to itself had 0.16 and 0.9 s. |
| A crowded host | Status names a healthy node as slow, for 30 s | A node that is starved for 0.4 s is still named, and gives up its leads. That now lasts 4 s, and longer only if it recurs. |
