# 928. Each hold waits for the store

**Found by** measuring beside a real store. Among seven nodes or fewer an opening took 103 ms, for 1.5 before, and the looks took 0.2 of a core on each node.

**Cause.** A cluster that was frozen whole dates a hold early, and only the store's clock shows that. So each opening waited for a look at the fence.

**Fix.** In format 6 a hold ends by [stopwatches](../decisions/logged-time.md), which a freeze does not advance. A look follows the opening, at most four times a second, and nothing waits for it.

**Cost.** If all of those machines reboot before that look is logged, the freeze passes for part of the outage.

**Test.** `with_right_clocks_no_hold_waits_for_the_store`.
