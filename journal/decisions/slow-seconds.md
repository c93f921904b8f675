# Catching the slow seconds

**The problem.** On the same code, three runs of `evening-rush.toml` gave a moving payer's p99 of 16, 80 and 178 ms. We had a list of suspects, all of them in the
handoff, and a log line that said only that a pass had been slow.

## The trace

The event loop, the clients' thread and the log's thread now each keep their last second in a ring (`crates/server/src/trace.rs`). After a slow pass or commit they
log the time by phase, and how much of it the thread ran, waited for a core or was blocked. [The guide](../../docs/guides/monitor.md) lists the causes.

The first traced run was the first 90 s of `short-rush.toml` at full size, on 32 cores that ran nothing else. Its commit p99 was 39 ms, and 57 while moving. These
are the reports of over 8 ms, from all 12 nodes. A thread makes about one a second at most, so the sums rank the causes and are no totals.

| cause | reports | sum, ms | longest, ms |
| --- | --- | --- | --- |
| a commit waited for the log's sync | 182 | 3,767 | 65 |
| the clients' thread worked on sending | 136 | 1,948 | 41 |
| the event loop worked on applying payments | 92 | 1,088 | 47 |
| the event loop worked on a handoff | 26 | 251 | 27 |
| the event loop waited for a core | 18 | 178 | 19 |

**The handoff's own work was a small part.** The same load on a fixed layout, with no handoff at all, had a p99 of 35 ms.

## One core serves the disk

The second and third rows were odd. One thread at a time, on any node and in any phase, took 30 ms over a pass that should take one, with no page fault. It always ran for
about three quarters of that and waited for a core for the rest. We first guessed at keep-alive timers, and then at the drill's own sampling of `/proc`.

This machine's disk has one queue, so one core takes all of its interrupts. The kernel charges their time to whichever thread is there, and so takes the core for idle and moves
a busy thread to it. A loop that only counts, pinned for a second while twelve threads synced 12,000 times in all, showed the same signature:

| pinned to | counted, thousands | share of the second that it ran |
| --- | --- | --- |
| two other cores | 166, 168 | 100%, 99% |
| the disk's core, twice | 34, 16 | 71%, 60% |

So a node with eight cores or more now stays off a core that has had most of its disk's interrupts, as do a drill's own clients (`crates/server/src/interrupts.rs`).
[An earlier guess](../measurements/speed.md#the-plateau-on-a-machine-that-is-nearly-full), that two busy threads share a core, was wrong. We tested it too: a time slice of 0.3 ms for the three
busy threads, and the batch policy for the others, gave a p99 of 33.5 ms against 35.0, in one run each. We did not keep that.

## Deleting a snapshot

Most of the first row came in the six seconds after six nodes had finished a checkpoint together: syncs of 40 to 65 ms, on every node at the same moment. Each node was freeing its
old snapshot at 200 MB a second, though it makes only a few megabytes of garbage a second. It now frees a fixed share of what waits, which is about 15 to 50 MB a second
(`crates/disk/src/shredder.rs`). In the next full-size run, the longest sync was 20 ms.

**That is a correlation.** A small program that wrote six files and shortened them at the old rate raised a sync's p99 only from 0.3 to 2.7 ms, and at the new rate to 0.8.
It did not reproduce the stalls. Its files were seconds old, and a snapshot's are minutes.

## The kernel merges pages

With those two mended, what was left had a period: every 10.24 s, all the threads of one or two nodes were blocked for 17 to 36 ms, each with two or three page faults. That is
the period of `khugepaged`, which copies small pages into fresh huge ones, and on this kind of machine a fresh huge page takes 8 ms. The longest passes that were
spent on a handoff were the same 8 ms, two or three times over: an import had outrun the heap's reserve.

So huge pages are now allowed only while the heap's thread touches that reserve (`crates/pennyrail/src/heap/mod.rs`).

## The runs

All are of `short-rush.toml` on 32 cores that ran nothing else, at `--log-level debug`. **Each is one run**, all but one on a fresh machine, and other changes came between them.

| build | commit p99 | moving p99 | the worst handoff's p99 | worst 10 s | longest gap |
| --- | --- | --- | --- | --- | --- |
| with the trace and [runs](copy-cost.md); the first 90 s | 39.0 | 57.4 | 81 | 55.6 | 62.4 |
| off the disk's core, with slow deletion and the first budget; the first 90 s, 20 million accounts, no link-time optimisation | **144.6** | 53.4 | **138** | **421.6** | 23.6 |
| with imports in the budget; the whole scenario | 13.5 | 19.0 | 26 | 22.7 | 34.9 |
| with huge pages confined; the whole scenario | **1,507** | **976** | **1,860** | **1,908** | **204** |
| `224d617`, straight afterwards on that machine | 25.3 | 37.2 | 70 | 69.4 | 63.9 |

The second run's threads were waiting for a core, for up to 170 ms, so we take it that the slower build filled the machine. We did not measure its idle time; the third left 28% idle.
On that second machine the fixed layout had a p99 of 136 ms off the disk's core and 92 on it, so **the gain from leaving that core has not been shown by a control**, only its mechanism.

In the fourth the drill's own clients were a second late too. Over it and the fifth together the host kept the machine's cores waiting for 1,316 s, against about 55 s in each of the others.
We suspect the host, but cannot say which of the two runs that fell in.

## Freeing a shard on another thread

A later full day still had a gap of 71 ms. In a small drill, the trace showed a pass of 10 ms with no page fault about a second after each merge, on three of the nodes that had just dropped a replica of 3 million accounts.
It was charged to whatever phase was running. `perf`, sampling on the wall clock so that its samples could be matched with the trace, put nearly all of each such pass in `_mi_page_free_collect`.

We had been dropping an ended shard on a thread of its own, to spare the event loop. But mimalloc only lists a block that another thread frees, and the owner later walks all those lists in one go.
So the event loop now frees ended shards itself, a little at a time, and that thread is gone (`8a39004`). The passes did not come back. The walk grows with the shard, so it may well be that day's gap, but that day was not traced.

## What a payer waits for at the seal

We timed payments by when they began, counted from the seal. This is one run with three splits, on 6 nodes at up to 30,000 transfers a second, with the logs in memory.

| began, ms after the seal | moving: p50, p99 | the others: p50, p99 |
| --- | --- | --- |
| -1,000 to -100 | 2.3, 6.2 | 2.4, 6.4 |
| 0 to 20 | **7.3, 18.1** | 3.4, **11.0** |
| 20 to 100 | 3.0, 6.9 | 2.4, 5.0 |
| 100 to 300 | 2.4, 5.7 | 2.2, 4.8 |
| 300 to 1,000 | 2.3, 7.6 | 2.5, 7.3 |

The seal and the activation are 1 to 3 ms apart. The giver holds requests meanwhile and redirects them as soon as it has the new route, and the client follows at once, so no retry timer runs.
Redirects and a cold cache of payees together cost about 0.6 ms, for a tenth of a second. We had meant to warm that cache, and did not. A drill's clients are connected to every node beforehand, so a first connection's cost is not in these figures.

The first 20 ms were slow for others too. `Release` follows the activation at once, and its sweep ran without a pause, outside the budget: a third of each giver's event loop in those 20 ms.
Sweeping is now a job like the others (`ea57766`).

## The second set of runs

This is `short-rush.toml` cut to 80 s and 16 million accounts, with the peak of 150,000 a second reached in 25 s, on 32 cores that ran nothing else. *Before* is `b034f8d`. *After* adds [chunks](copy-cost.md#chunks-9b60b8d) and the two changes above.
They ran in turn, and all six passed.

| | before | after |
| --- | --- | --- |
| the longest gap, ms | 43, 22, 21 | 15, 16, 16 |
| the longest gap of a merge, ms | 43, 22, 19 | 15, 10, 12 |
| the event loop's longest pass or wait for a core, ms | 11, 8, 17 | none over 8 |
| commit p99, ms | 27, 27, 23 | 22, 20, 28 |
| moving p99, ms | 41, 49, 37 | 36, 34, 47 |
| the worst handoff's p99, ms | 45, 56, 43 | 42, 38, **73** |
| the worst 10 s, ms | 44, 51, 37 | 40, 36, 48 |
| the nodes' CPU, s | 697, 685, 681 | 673, 674, 672 |
| memory, GiB | 9.3, 9.3, 9.4 | 9.5, 9.2, 9.3 |
| the host kept the cores waiting, s | 33, 4, 56 | 11, 16, 53 |

**The gap is met. The percentiles and memory did not move.** The 73 ms was at the peak, in a run in which the host took 3 to 8% of the cores then; we have no better cause for it.
Memory reaches 96% of its peak by the middle of the rush, and the rest comes with the night's merges. So giving memory back after a merge could save 4% at most. We did not build that.

All six runs had `08683d3`, and the nodes and clients together had about 8 GiB in huge pages. None came near the p99 of 1,507 ms above, so we put that run down to its host. We ran no control without the commit.

## The first splits lost a race that they were not in

In all six runs the p99 was 25 to 60 ms in seconds 14 to 17, and mostly about 10 at twice that load. Those seconds were the end of the first two splits, which took 8 to 9 s each, while the load on their two leaders more than doubled
and half of the machine was idle. The scenario sets `split_above`, and a shard with one [never raced](placement.md). Its copy hurried only once its node was congested, when the harm was done.

We removed that exception. These runs are of 6 nodes on 6 cores and 8 million accounts, with a ramp to 38,000 transfers a second in 15 s, in turn.

| | paced | racing |
| --- | --- | --- |
| the first split took, s | 9.2, 9.8, 9.0 | 2.3, 2.2, 2.4 |
| commit p99, ms | 693, 5.0, 29 | 21, 4.9, 10 |
| moving p99, ms | 699, 5.2, 33 | 29, 6.1, 14 |
| the nodes' CPU, s | 44, 44, 44 | 52, 52, 53 |

**Only the times of the splits can be trusted.** Other work shared those cores in all but the middle pair. In that pair no leader was ever full, so there was nothing to win, and racing cost the moving payers 1 ms.
It also split earlier and once more, which is where we think the CPU went. **We have not run this change at full size on a quiet machine**, so that it shortens the tail there is an inference.
