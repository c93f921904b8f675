# 562. The vote on a clock's step let a replaced cluster pay

**Found by** independent testing of the fixes of time, on real processes. `158f405f` does not have it. The scripts are in `scripts/lease`.

**How it showed.** All machines were frozen and replaced. One wall clock was then set right, or all three while idle nodes woke late and borrowed a lease. The old cluster paid 100 that the new one had spent.

**Cause.** The second fix of bug 342 let a quorum excuse a peer's step.

**Fix.** That vote is removed.

**Test.** `a_cluster_that_was_frozen_whole_stops_once_any_clock_is_set_right`.

**Cost.** Bugs 342 and 460 are open again.

**What was tried.** Nothing else.
