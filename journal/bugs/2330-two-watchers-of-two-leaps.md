# 2330, 2333 and 2371. Three more ways past a leap's watcher

**Found by** independent testing of the fix of [bug 1821](1821-a-leap-passes-for-a-restart.md), and of the standby, on `b3e6f29b`. Each ended a hold early, against promise 25. **Fixed.**

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 2330 | Every clock stepped twice, while first only n0 was up and then only n1. A hold of 90 s lasted 13. | The largest jump was taken off the outage, as if all watchers had seen the same. | Unless a timekeeper has lived through it all, every watcher's jumps are taken off, but those of one size only once if either node was down too briefly to miss the other's. |
| 2333 | Two machines booted half a second before the watcher's note was stored. A hold of 90 s lasted 11. | A node read the notes once in a run. | An outage counts only by notes that were read 250 ms before its poll, or later. |
| 2371 | The note was at one place of the fence, and the other answered. A hold of 600 s lasted 18. | A node wrote and read only the place of its last look. | It writes to both, and no outage counts until it has read both. A move of the fence takes the notes along. |

The same reading found two more. A node that had restarted and had no quorum took a leap for its outage, however long it had been up; now it does so only in its first second. And a watcher's note was ignored once it answered, though a hung disk may have lost its reading of the jump.

**Cost.** If all timekeepers see a jump and then restart before the next anchor, holds can be late by that jump for each of them, up to the whole outage.
After an outage of all timekeepers, holds are late until both places of the fence answer, which is open as bug 2481. The place that is away may have the only note, and the nodes see the same if it has none. An outage takes one more look to count.

**Two wrong guesses.** The first version took off every watcher's sum, and three tests of one shared leap and a restart found holds 5 to 10 s late.
The second took jumps of one size and end for the same. It passed in the simulator, and failed on real processes: each start looked like a step of 60 ms, which moved the first watcher's end.
That was [bug 2442](2442-a-start-passes-for-a-step.md), but any stall would have done the same.

**What was left.** Two watchers still passed for one if both then saw a third jump. [That is fixed](1821-a-leap-passes-for-a-restart.md#two-watchers-and-a-third-leap-that-both-see).

**Tests.** `so_is_it_if_another_node_watches_a_second_leap` and `so_is_it_if_the_note_is_stored_after_the_leader_*` each have a planted bug. The first story for 2333 passed without its fix, since a node now first reads the notes when it leads. `a_note_that_has_reached_one_place_is_never_missed_at_the_other` is of the archive alone. On real processes, the hold of bug 2330 now lasts 90.2 s. `known_bug_2481_*` shows the read that fails.

**Bug 2481 stays open.** An outage could count without the second place once every node has answered, since the notes stand in only for watchers that are silent. But a watcher whose disk had hung answers without its leap, and may have reached only that place.
That would trade a wait for a hold that ends early, so it was not built.
