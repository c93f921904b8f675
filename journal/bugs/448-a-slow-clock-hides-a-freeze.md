# 448. A clock that is behind hides a freeze from the lease

**Found by** independent testing of the fix of bug 440, on real processes (`scripts/core/447-448.py`, mode `behind`). `158f405f` has it too.

**How it showed.** A replaced cluster's leader was frozen past its lease. Its only follower's clock was a minute behind, and they paid again.

**Cause.** Only clocks that were ahead of the node's own counted.

**Fix.** A peer's clock counts with the most that it has been behind its own count during this lease.

**Cost.** Setting such a clock right looks like a step forward. By reading, a peer that has never kept the right time still shows no lag.

**Test.** `a_clock_that_is_behind_hides_no_freeze_of_another_node` failed without the fix.

The fix of [bug 466](466-a-step-back-hides-a-freeze.md) has replaced this one.
