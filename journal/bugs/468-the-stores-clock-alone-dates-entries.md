# 468. After a pause, a store's clock that is behind dates entries

**Found by** independent testing of the store's clock (`scripts/store-clock/late_store.py both`). No release has it.

**How it showed.** The store's clock was 15 s behind, and all nodes were paused for 22 s. Entries were then dated 15 s early, and right keys were refused.

**Cause.** The store's clock carried each count over the pause, exactly to its own time. Those counts then bore it out against three right clocks.

**Fix.** A store that is behind the wall clocks carries no running count over a gap. One that was behind the last confirmed time has no vote.

**Cost.** The clocks are tied instead, until one is set. So they are after a pause of all nodes in which their clocks also step ahead.

**Open.** If the store's clock has lost as much as the pause lasts, and no look has seen that before, it still wins. The nodes see just what they would after a leap of their own clocks. To wait in both cases has not been tried.

**Tests.** `weak_witness::a_store_whose_clock_*` failed before the fix. `known_bug_468_*` is expected to fail. The script now gets a 503, and stops at "no payment", since it does not expect a wait.
