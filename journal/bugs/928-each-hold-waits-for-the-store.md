# 928. Each hold waits for the store

**Found by** measuring beside a real store. Among seven nodes or fewer an opening took 103 ms, for 1.5 before, and the looks took 0.2 of a core on each node.

**Cause.** A cluster that was frozen whole dates a hold early, and only the store's clock shows that. So each opening waited for a look at the fence.

**Open.** `bcba830c` let the look follow the opening, and was undone: if all of those machines then reboot before it is logged, the hold is short.
[The decision](../decisions/logged-time.md#not-waiting-for-the-store-lost) has the three choices. Each has a price, and this one's is only time.

**Test.** `known_bug_928_*` is expected to fail.
