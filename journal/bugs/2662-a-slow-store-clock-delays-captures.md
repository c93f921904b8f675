# 2662. A store's clock that had gone back made captures wait, after any pause

**Found by** independent testing of [the fix of bug 1850](1850-restarts-set-back-a-time-that-no-clock-shows.md#the-rest), which caused it. No release had it. **Fixed.**

**How it showed.** Every node's clock was right, and the store's stepped back a minute. After one pause of 2.5 s, every capture in a hold's last 2.5 s waited until it was too late.

**Cause.** No node's clock agreed with the store's, so the nodes kept a bound on what their counts had lost, and calls waited by all of it. But such a store has no vote. So the wall clocks still gave the date, which had lost nothing, and no look ever lowered the bound.

**Fix.** Calls wait only while the date is not the node's wall clock, and only by as much as the count and its bound go beyond that date.

**Test.** `no_capture_waits_after_a_pause_if_only_the_stores_clock_is_wrong`. **Cost.** None.
