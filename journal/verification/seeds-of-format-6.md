# The first sweeps of fresh seeds on format 6

**No seed lost or doubled money.** One closed a hold early, and one dated a payment too early. Each sweep gave the 30 kinds of fault equal shares, in turn, and was stopped when its time was up.

| commit | seeds of each kind, from | played | failed by [bug 505](../bugs/505-a-slow-archive-delays-a-failover.md) | failed otherwise |
| --- | --- | --- | --- | --- |
| `67ee77a1`, whose node is that of `da12cf7d` | 60000000 and 60000200 | 17,820 | 219 of the 580 of `single-slow-store` | 25 |
| `2bf00777`, with the fixes below but for 1803 | 61000000, 61000200 and 61000400 | 1,997 | 19 of 40 | 0 |
| `fbaa00f3`, with the final node | 70000000 | 14,040 | 161 | 5 |
| `fbaa00f3`, with every fix, in its first ten minutes | 70000000 | 2,760 | 28 of 80 | 1 |

The last two are too small to show that any of these is gone: the first's rate would give them three and four failures. That one failure, `leaps` 70000049, is [what is left of 1825](../bugs/1825-the-calm-is-shorter-than-a-hold.md), in the check.

Of the last sweep's five others, three are [bug 1930](../bugs/1930-a-rebuilt-capture-conflicts-with-its-report.md), `leaps` 70000049 is a gap in the mend of 1825, and in `lasting` 70000299 a write waited 3.8 s, which was not traced.

## The first sweep's 25 others

Each seed is 60000000 plus the number that is given. Those in brackets have the same message, and were not traced.

| what happened | seeds | cause |
| --- | --- | --- |
| A payment gets no answer. | `leaps` 277, 305, 338, (407, 510, 557); `finding-disaster` 356 | The check, [1825](../bugs/1825-the-calm-is-shorter-than-a-hold.md). Played on, 338 had **a short hold**: the product, [1821](../bugs/1821-a-leap-passes-for-a-restart.md). |
| A date is 226 ms before its call. | `reverts` 649 | The product, [1823](../bugs/1823-a-short-freeze-dates-entries-early.md) |
| A fare owes too much. | `unarchived-salvage` 87, (381, 579) | The check, [1824](../bugs/1824-the-judge-misreads-a-rebuilt-fare.md) |
| No split succeeds beside a full disk. | `finding` 57; (`passing` 343, 383; `replicas` 465; `clocks` 523; `zones` 571) | The product, [1820](../bugs/1820-suspects-lose-to-a-full-disk.md) |
| No cut is whole. | `finding` 219; (`trust` 119; `fence`, `notices` and `leaps` 524) | Probably the product, [1822](../bugs/1822-followers-fill-the-room-of-a-fresh-base.md) |
| A shard has no leader. | `finding-disaster` 478 | The product, bug 1733 |
| The same | `zones` 572 | The check, [1826](../bugs/1826-the-simulated-operator-shuns-an-ended-group.md) |
| A shard is never repaired. | `slow-store` 528 | The product, [1803](../bugs/1803-a-winner-gives-way-to-a-learner-that-is-being-promoted.md) |

Bug 505's runs had waits of up to 8.1 s, which is longer than was known. They were not traced, and may hide another cause.

## What a seed costs

| build | CPU for a seed of the even mix |
| --- | --- |
| optimised and incremental, without LTO | about 1.2 s |
| the release profile, for the machine's own processor | 0.7 s |

So 100,000 take 20 CPU-hours. The profile is flat: nothing takes over 4%. `slow` and the four kinds of salvage cost two or three times the rest. Build with `CARGO_PROFILE_RELEASE_PANIC=unwind`, or one panic ends the run.

**A false start.** The first mend of `await_archive` asked whether any group had ever been left sealed, which a merged giver is for good. Three seeds in four then failed, and that run is not counted.
