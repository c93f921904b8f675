# The last check of format 6

The final node is that of `0a0682d9`. Only the drill's judge, tests and documents changed after it. **The check is not whole,** as the last column says.

| check | commit | result | not done |
| --- | --- | --- | --- |
| [A fresh list of promises, and a record under faults](independent-check-0a0682d9.md) | `0a0682d9` | All 42 held, eleven of them only in the parts tried. Nine are weaker than at `7e23de0a`. | Its five mends of its own checks had no second reader. |
| `.ci/run` | `4536b6e5` | Passed, in 26 minutes. | |
| [Fresh seeds](seeds-of-format-6.md) | the final node | 166 of 14,040 failed: 161 by bug 505, three by bug 1930, and two others. None lost or doubled money. | The rest of 100,000 |
| [Planted bugs](../decisions/planted-bugs.md#the-third) | `da12cf7d` | 447 of 468 were caught, and the others one by one since. | The final code |
| [`outside-check/`, and the scripts of earlier bugs](outside-check-format-6.md) | `da12cf7d` | 145 of 151 scenes held. No script of 900 to 944 shows its bug. | The final code, and six of the runs |
| A rolling upgrade from `7e23de0a`, with its three libraries | `4536b6e5` | Held at 22,000 calls a second. | The peak |
| [The rush](../measurements/the-rush-on-0a0682d9.md) | `0a0682d9` | Passed three times, and missed its targets. | |
| [Faults at full size](../measurements/faults-at-full-size.md) | earlier builds | All four passed, `zone-out` only after the fix of 1890. | The final code |
| An hour of load and faults | `f615a933` | See below. | A heavy load |
| The README's commands in a fresh clone, on two cores | `0a0682d9` | The demo passed, after 23 minutes on cores that it shared. | Its tests, which passed in CI on four cores |
| Installing the program and the packages | `da12cf7d`, and the fix of 944 | All work. | |

So promises 7, 8, 10, 11, 12, 25, 31 and 39 each have [an open bug](../../docs/reference/known-issues.md) against them, though the independent record did not meet one.

An earlier run of CI, on `0a0682d9`, shared its cores with other checks. Four tests failed for faults that were then mended, and two missed limits of time: the drill of fare caps, and the dashboard of 1,000 shards. Those two are unchanged.

## The hour

Six nodes on four shared cores carried 930 operations a second over HTTPS, with holds, refunds and late resends. Each minute had a split and a merge, and every two a kill, a pause and a cut.

All 2.8 million transfers were answered rightly, through 120 handoffs. The commit p99 was 8.4 ms, and 27 in the worst ten seconds. **The drill failed,** since nine writes waited up to 2.02 s, for a limit of 2. That is as long as a pause lasted, and was not traced.

**Memory did not stay level.** The four nodes that never restarted grew from about 135 MiB to 290, steadily, by 2.7 MiB a minute. The archive's cache and the shipped log's entries fill slowly at this load, and have bounds above that, but neither was shown to be the cause.
Each node's folder stayed between 90 and 175 MB in the samples, and its open files under 210.
