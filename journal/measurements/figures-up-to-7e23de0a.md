# The figures that the manual of `7e23de0a` gave

"This version" is `7e23de0a`. Every other figure is of `158f405f` or earlier.

Each figure is the latest measurement of its kind. **Only those marked "this version" include the cost of its fixes.** [The journal](../README.md) names the build of each, and has
[every earlier run](earlier-builds.md).

Every run had fsync and the archive on, and every answer checked. Latency is in milliseconds, from when a payment was due until its final answer.
All machines were virtual, and **one build's p99 differs severalfold with the host**. Each figure has a *target* that it must reach and a *stretch* goal, both
set beforehand. The report's fields define the figures.

## The day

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
| commit p99 in the worst 10 s | 48, 55, 75 (**missed**) | 33 | 10 |
| commit p99.9 | 52, 56, 77 | 100 | 20 |
| longest pause of a moving range | 29, 29, 28 (**missed**) | 20 | 5 |
| settle p99 | 44, 48, 89 | 100 | 15 |
| payments over 300 ms, per million | 0, 0, 0 | 100 | 0 |
| memory of all nodes, GiB | 14.3, 14.1, 14.0 (**missed**) | 13 | 10 |
| CPU of all nodes, s | 2,352, 2,370, 2,322 (**missed**) | 1,320 | 730 |

The host was busy: it kept the cores waiting for about 780 core-seconds a run.
[The journal](three-days.md) has the details.

## The short rush

[Six runs](the-final-build.md#the-short-rush) of `short-rush.toml`, which is the day in half the time, on 32 quiet cores.

| | six runs | target |
| --- | --- | --- |
| commit p99 while the payer's account is moved | 11, 10, 9.7, 9.8, 10, 25 (**missed** in the last) | 1.25 times the row below |
| commit p99 | 13.3, 11.8, 11.6, 12.5, 12.4, 16.6 (**missed** in two) | 13 |
| CPU of all nodes, s | 1,102 (**missed**), then 1,010 to 1,018 | 1,080 |
| that, over the CPU of 0.1.0, in one pair of runs on a slower and busier machine | 0.94 (**missed**) | 0.8 |
| memory of all nodes, GiB | 10.4 to 10.5 | 12.2 |

## Gathered calls

One run each. All but the festivals had a shared host. [The journal](after-the-first-pass.md#one-run-each-of-d0efe2d1) has the packages' method.

| | measured | target |
| --- | --- | --- |
| [`festival --tls`](the-final-build.md#the-festival), a million transfers a second on 32 cores: commit p99; moving p99 | 156; 397 (**missed**). The nodes share one disk, whose slow spells make the tail | 50 |
| [the same with `--http --scale 0.6`](../decisions/festival.md#with-all-four), for its first 98 s only | 22; 29 | 50 |
| `festival-headliner --tls`, for its first 88 s only: settle p99 | 165 | 200 |
| [one shard of 5 million accounts](../decisions/bulk-and-pages.md), for 30 s on 8 shared cores: transfers a second; CPU-seconds a million | 353,000; 8.8, which are 1.7 and 0.56 times those of 0.1.0 (**missed**) | 3 and 0.45 times |
| `bench/packages/run`, 1,024 callers in one process: Python's asyncio; its threads | 38,000; 4,300 (**missed**) a second | 15,000 |
| the same in Node.js | 79,000 | 25,000 |

## Zones, notices and a thousand nodes

One run each, but for the first row. The next four are [at full size on 32 cores](the-final-build.md#zones-notices-failover-and-the-feed), and the others on a shared machine.

| | measured | target |
| --- | --- | --- |
| `zone-out --tls --http`, in [three runs of this version](what-the-fixes-cost.md#a-zones-loss-with-log-marks) before its last fixes: the longest commit | 3,183, 5,456 and 6,255 (**missed**) | 2,000 |
| `zone-out --tls`: the longest wait | 1,691 | 2,000 |
| without and with `--http`: after the loss at the peak, the p99 stays under 300 from | 25 s, and 23 s (**missed**). The zone's return, at 20 s, passes it again | 3 s |
| and within twice its old value from | 31 s in both (**missed**) | 10 s |
| `reclaimed --tls`, on a busy host: all three nodes of a shard leave | 7 s, with a longest commit of 406 (**missed**) | 30 s, 300 |
| [a node with 20 payments a second](../decisions/quiet-nodes.md) | about 0.05 of a core (**missed**) | 0.025 |
| [what it sends among 256 nodes](../decisions/thousand-nodes.md), over that among 32, simulated and at rest | 1.08 times the packets, and 1.15 the bytes | 1.25 |
| `thousand-on-one-light`: 1,000 nodes on 32 cores | Every promise about money held, but ranges stalled for tens of seconds after the power cut (**missed**) | every promise |

## Backups

[Three runs](../decisions/backup-cost.md#the-result) of `rush-backup.toml`, which takes three backups of 40 million accounts at the peak, on 32 EPYC cores. The archive is on the logs' disk.

| | measured | target |
| --- | --- | --- |
| the rise in commit p99 during each backup, in the worst run | 25%, 48% and 68% (**missed**) | 25% |
| in the other two, whose host was quieter | 11% at most | 25% |
| a backup, of 1.7 to 2.2 GiB | 15 to 17 s | |
| [restoring 40 million accounts](../decisions/restore.md) (0.9 GiB) on 12 nodes and 8 cores, with folders in memory | 7.8, 6.5 and 7.0 s | 30 s |

## Failed, slow and overloaded nodes

On 32 cores, with `pennyrail drill scenarios/NAME.toml`, once each.

| scenario | measured | target |
| --- | --- | --- |
| `peak-failover`, on a busy host: the longest latency of a killed leader's payers | 174, 184 and 95 (**missed** in two) | 150 |
| the same for a paused leader | 237, 219 and 213 | 300 |
| all other payers | Their p99 rose by half at most | less than double |
| `stuttering-leader`, `lossy-leader` | The slow node led nothing after 0.6 s and 1.5 s. The p99 was then within 1.5 times normal | 3 s, 1.5 times |
| `thin-crowd` | One run on a shared machine: normal 3 s after the load fell, and no second committed less than it takes promptly. The longest wait was 10 s | 5 s, 90% |

## TLS and HTTP

`production-rush.toml` is the short rush in three zones, with holds, and with clients that begin with one connection. These are [three runs each](the-final-build.md#the-production-rush) on 32 cores.
The machine is nearly full: on a busy host the moving p99 has been 333 or worse.

| | moving p99 (target 25) | payments over 300 ms, per million (target 100) | settle p99 (target 100) | commit p99 |
| --- | --- | --- | --- | --- |
| `--tls --client-cores 20-31` | 17, 24, 18 | 0.3, 0, 0 | 41, 41, 43 | 17, 17, 19 |
| `--tls --http --client-cores 21-31` | 18, 20, 20 | 0.1, 0.1, 0 | 43, 42, 43 | 20, 19, 20 |
| `--tls --http`, this version, on a busy host | 481, 490, 780 (**missed**) | 34,137, 15,248, 19,711 (**missed**) | 723, 565, 693 (**missed**) | 557, 383, 442 |

[In those last runs](what-the-fixes-cost.md#the-production-rush-with-all-the-fixes) the median commit took 23 to 26, against 12 to 19 for `158f405f` in turn with them. They opened and funded about 410,000 accounts a second (**missed**: the target is 1,000,000).

[On 12 separate machines](the-rush-on-twelve-machines.md), whose network could carry only half the load, the moving p99 was 56, and 77 over HTTPS (**missed**).

## The change feed

In [one run](the-final-build.md#zones-notices-failover-and-the-feed) of `short-rush --consumers 4`, the consumers kept up throughout, with a p99 of 41 from a commit's proposal to its event (target 250).
The commit p99 was 14.7, which is 18% above the median of [the short rush](#the-short-rush) (target 25%). The two were not measured side by side.

## Against PostgreSQL

`bench/compare` runs both on 14 EPYC cores, three times each. [The journal](peers.md) explains why only the ratios carry over to other machines.

| | PostgreSQL | Pennyrail | target |
| --- | --- | --- | --- |
| one transfer a request: CPU-seconds per million | 526-549 | 44-52 | a sixth of PostgreSQL's |
| 300 hot merchants: transfers a second | 3,500-4,500 | 116,000-124,000 | 25 times PostgreSQL's |
| batched: transfers a second | 103,000-160,000 | 1,028,000-1,159,000 | a million |
| batched: CPU-seconds per million | 61-67 | 10.8-12.0 (**missed**) | 5 |

The batched rows are from a faster machine than the others. On the slower one, Pennyrail would very likely miss a million.

## Small machines, and many

These machines had 2 cores each, and their network ran through a tunnel in user space, which took more CPU than the ledger did. Each figure is one run.
[The journal](a-hundred-and-twenty-machines.md) has the loads of these, which had TLS.

| | measured | target |
| --- | --- | --- |
| a million transfers a second from 32 callers, for 40 s, on 40 million accounts and fixed shards | 64 machines, with a commit p99 of 90 and a settle p99 of 189 | 120 machines, within 100 |
| the same on 48, with 10 million accounts | a commit p99 of 438 (the stretch goal is **missed**) | 100 |
| opening and funding 40 million accounts on those 64 shards | 1,080,000 a second | 1,000,000 |
| `thousand-nodes`: 1,000 nodes on 120 machines, at up to 19,000 a second, with a fault every 3 s | 324 splits and 456 merges, and every promise held. Commit p99 79, and moving p99 152 | 300 |
| 320,000 single calls a second on 128 machines: the commit p99 of one ledger, over that of ledgers of 8 | 77 over 28, which is 2.8 times (**missed**) | 1.5 |
| its settle p99 | 173 over 53, which is 3.3 times (**missed**) | 2 |

[These](many-small-machines.md) had no TLS.

| other runs | measured | target |
| --- | --- | --- |
| 120 machines, with a split or merge every second | A moving payer's p99 was 51, or 1.29 times that of all (**missed**) | 1.25 times |
| 32 machines, `long-night` | Commit p99 34, moving p99 43, and nothing over 300. [Its clients' clocks had drifted](many-small-machines.md#the-long-night-on-32-machines), which failed the run | half of 46 to 94, and of 76 to 213 |
| the same, with 60% of a core taken from the night's nodes | The longest wait was 185 | 5,000 |
| 128 machines of **one** core, `million-a-second` at 142,000 a second, with a fault every 3 s | 156 splits and 151 merges, and every promise held. Commit p99 143, and moving p99 140 | 300 |
| 863 such machines, at a million a second | It reached 970 shards, in 1,927 handoffs, and a sample gave a moving p99 of 244. **One shard lost two machines for good, and [the run was never checked](many-small-machines.md#a-million-a-second-on-863-machines-run-and-not-checked)** | 900 machines, with every operation checked (**missed**) |
| 256 such machines, at 285,000 a second, with a fault every 3 s | 253 splits and 243 merges, and every promise held. Commit p99 845, and moving p99 1,258 (**missed**) | 300 |
| 64 machines, with one transfer in twenty retried after its shard forgot it | Late keys had a p99 of 24, and the p99 of fresh ones rose by 14% | 1,000, and 25% |
| the same with first attempts that are an hour old | 25, and 3% | the same |

No run on more than 256 machines has been checked. [The journal](earlier-builds.md#small-machines-and-many) has the full day on 32, and 1,008 nodes on 144 cores.
