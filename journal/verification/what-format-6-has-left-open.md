# What the first changes of format 6 have left open

[The known issues](../../docs/reference/known-issues.md) list the open bugs. This page lists the work, and the checks that were not made.

## Before any speed work

Thirteen rows of lost data and wrong answers are open, where there were 25 and twelve new finds. Most are narrow remainders that a second reading
[would not accept as impossible](what-no-design-can-cover.md), and that page has a fix for most.

- **1101 and 1103 are new, and spend a balance twice.** A rebuild leaves the lost voters as a majority of the old roster. Their authors argue that what is left
  cannot be told apart from an ordinary outage, but nobody has tried to refute that. A winner that fails once to read the log mark serves. Crews build on the same rule, so settle this first.
- 1104 has no test, since it was never reproduced.

## Asked for, and not done

| what | state |
| --- | --- |
| No hold waits for the store (928) | Fixed, and then undone, because it reopened a short hold. |
| Fewer states in `time` | `holds` lost its timers. Dates still use `Estimate`. |
| The stops 341, 621, 833, 834 and 931 | Not begun. The scripts of 715 and 833 are not ported. |
| The model of crews, with rosters, splits, reads and reboots | Not begun. |
| A first run in 8 and 20 minutes | [Missed](../decisions/first-run.md). |
| Named states in `Consensus` | It asserts its invariants, and leading alone is a role. The rest waits for the change of the commit rule. |
| No writing of flat marks | Not begun. |

Promises 8, 9, 16, 19, 25 and 28 now state a wait or a refusal that they did not at `7e23de0a`. Some were open bugs then. These are new: a caller needs two seeds, orders and
revocations wait as payments do, and two kinds of hold end later. Each should be looked at again.

## Not checked

- The outside checks on real processes ran for about 50 minutes each. They ended before the fixes of their own finds, which only those fixes' authors have tried, with the same scripts.
- No sweep of 100,000 seeds, no run of `plant`, no whole run of `outside-check/`, and no `bench/rolling-upgrade`. New planted bugs were switched on by hand, and eight not at all.
- The rush ran [at full size](../measurements/the-rush-in-format-6.md) before those fixes.
- The README's tests were not run on two cores.
- Several new tests were never seen to fail, and the last ones of real processes were not all looped.
- In `test-changes-format-6/`, `seeds.md` and the last rows of `formats.md` have had no second reading. One seed of bug 742's search was moved to a test of its own, untraced.
