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
