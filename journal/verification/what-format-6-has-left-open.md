# What format 6 has left open

[The known issues](../../docs/reference/known-issues.md) list the open bugs. This page lists the work, and the checks that were not made. Format 6 is closed.

## Before any more speed work

**Bug 1956 gives a wrong answer** in what is left of it: a search can deny a payment whose file was deleted unnoticed before the index was built. [Its file](../bugs/1956-a-search-denies-a-file-that-was-away.md) has two designs.

**[Bug 1930](../bugs/1930-a-rebuilt-capture-conflicts-with-its-report.md) may be another,** or the check's mistake. It needs tracing, and a test.

These were fixed last, so attack them first: [1801](../bugs/1801-a-snapshot-has-no-digest.md), which could lose a payment, and whose sender has no test; the concession of [1802](../bugs/1802-a-rival-log-wins-every-election.md); [1976](../bugs/1976-a-reverted-machine-draws-the-same-ids.md), which the simulator does not run; and [1890](../bugs/1890-a-node-keeps-one-witness.md).

## The main job

It misses its targets. [Performance](../../docs/reference/performance.md) has the figures.

- **The moving p99 probably rose from about 28 to 46 ms** with the last changes. [That was not traced](../measurements/the-rush-on-0a0682d9.md), and comes first.
- **No large saving of CPU is left in the present design.** [The edge](../decisions/edge-floor.md) spends half its time in the kernel, near a bare echo's, and [the loop's profile](../decisions/cpu-of-a-call.md) is flat. Half of the packets between nodes are payee checks, and a fifth are holds' checks of the clocks. Fewer packets come next.
- **CPU alone would not be enough.** A split at under a third of the peak already has [a p99 of 16 to 18 ms](../measurements/the-rush-with-a-profile.md). Two runs there had stalls of over 300 ms, which were not traced.
- On a starved host the rush still collapses, as `7e23de0a` does. `peak-stall` met its target in [one run of three](../measurements/faults-at-full-size.md), the only one on a quiet host.
- [Routed callers](../decisions/routed-callers.md) have a p99 of 28 ms, for a target of 10, and have not run at full size. One of their runs collapsed. The mend is unproved.
- [Batches](../decisions/loads-and-batches.md) take 9.9 µs for a target of 4.5, and a moving payer waits (1640).
- The log of segments was not built, and would need a new format. `festival` and the comparison with `2617bca` were not run.

## Asked for, and not done

| what | state |
| --- | --- |
| A lost zone costs no deadline | [Scribes](../decisions/scribes.md) meet the rows for one node. `zone-out` [passed once at full size](../measurements/faults-at-full-size.md), with a p99 of 276 ms for a target of 40. A zone that is cut off costs a second, which was not traced. |
| Deleting boots and head starts | Not done. |
| The stops 505, 834, 1010 and 1060 | Open. The files of 834 and 1010 say what safety a fix would cost. |
| 128 machines | [Failed again](../measurements/128-machines-again.md), with a p99 of 562 ms for a target of 45, on machines where small ledgers had 275. So the attempt on 1,000 was not had. Bug 1871 is open, and has no test. |
| Quiet nodes | 0.027 of a core, for a target of 0.015. A power cut among 200 nodes or more on one machine misses its limit (1611). |
| A fleet that is sized by its load | [The designs lost](../decisions/fleet-by-total-load.md). |
| An archive of a year | An old key costs three times as much, for a target of two. Real nodes have not run on one. |
| The standby | Its drills at full size had a primary of one node and light load, once each, before the fixes of 1780 to 1788. |
| The fence as one pure state machine | Its shipped code runs in a seeded simulation of its own. The cluster's simulator still has a stand-in. |
| Transactions | Not begun. |
| The container and the chart | [Never built, or run on Kubernetes](../decisions/helm-chart.md). |
| A search among a billion payments | Timed up to 30 million. |
| No hold waits for the store (928) | [Left out](../bugs/178-a-slow-answer-upholds-an-old-date.md) for up to seven nodes. |
| Fewer states in `time`, and named ones in `Consensus` | Only the backing has named states. |
| A first run in 8 and 20 minutes | [Missed](../decisions/first-run.md). |

Promises 8, 9, 16, 19, 25 and 28 state a wait or a refusal that they did not at `7e23de0a`. These are new: a caller needs two seeds, orders and revocations wait as payments do,
some holds end later, a restart of all nodes waits for one look at the fence, and two outages in turn can stop a shard. Only the last was asked for.

## Not checked

[The last check](the-last-check-of-format-6.md) says what ran on the final code, and what did not. Besides that:

- Nodes' memory grew throughout [an hour's run](the-last-check-of-format-6.md#the-hour), which was not traced.
- These tests ask less than they did, by [their second readers](test-changes-format-6): two scenes of old copies, the scenes that accept advice to rebuild, the simulator's calm for a payer whose hold seems overdue, and seven planted bugs that moved to narrower tests.
- `late-keys` beside the slow store [once missed its ceiling](test-changes-format-6/ceilings.md), which was not explained. It may do so again.
- Many new tests were never seen to fail, and not all of those of real processes were looped. The fixes of 1762, 1784 and 1822 have no test, nor have the open bugs 1850, 1871 and 1952.
- One run on 128 machines had [15 reports of a wrong order](../measurements/128-machines-again.md) with 100 ms allowed for its clocks, and none with 115. Their true error was not measured.
- The exact rewind has no test of real processes beyond the older ones, and `changes --rewind` on a file whose events lack their era has none.
