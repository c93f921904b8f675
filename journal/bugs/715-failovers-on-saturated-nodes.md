# 715. Failovers on saturated nodes may have become slower

**Found by** independent testing of the fixes of bugs 24 and 587, with this scenario (`scripts/715-congested-failover.toml`) and all three nodes on one core. **It is open, and not traced.**

**How it showed.** In four pairs of runs, `daab039e` had 0 to 3,189 writes that waited for over 2 s, and `4996073f` had 5,165 to 81,160. The worst failovers took 2.9 and 7.7 s. No answer was wrong.

**What was tried.** The fix of bug 24 was suspected, so its parts were switched off in `bbcd2452`, for eight runs each, ten at a time. None of that helped, so the fix stays.

| switched off | late writes, least | median | most |
| --- | --- | --- | --- |
| nothing | 965 | 2,331 | 27,460 |
| the longer pause | 405 | 11,701 | 61,280 |
| the patience | 451 | 5,162 | 77,148 |
| both | 509 | 20,886 | 64,505 |
| both, and the inquiry | 257 | 7,192 | 42,161 |

**Left to try.** The fix of bug 587, and the nodes' changes: play one build's callers against the other's nodes.

**Test.** None in CI.
