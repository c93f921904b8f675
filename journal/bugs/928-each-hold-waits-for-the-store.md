# 928. Each hold waits for the store

**Found by** measuring beside a real store. Among seven nodes or fewer an opening took 103 ms, for 1.5 before, and the looks took 0.2 of a core on each node.

**Cause.** A cluster that was frozen whole dates a hold early, and only the store's clock shows that. So each opening waited for a look at the fence.

**Open.** `bcba830c` let the look follow the opening, and was undone: if all of those machines then reboot before it is logged, the hold is short.
[The decision](../decisions/logged-time.md#not-waiting-for-the-store-lost) has the three choices. Each has a price, and this one's is only time.

**Test.** `known_bug_928_*` is expected to fail.

**No design mends both this and [bug 1321](1321-a-large-clusters-last-holds-are-late.md).** Say that n1 answers an opening before the store has heard from it, and that the power then fails for an hour. Or all machines and the caller were frozen for 59 minutes just before the opening, and it fails for one.
Every disk, clock and object is the same afterwards. A hold of ten minutes is owed its end in the first history, and nine more minutes in the second. So an opening waits, or its hold can be late. Only that breaks a promise, so the wait now applies among up to 100 nodes.
