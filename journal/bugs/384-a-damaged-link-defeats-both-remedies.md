# 384. One flipped bit in the fence defeated both remedies

**Found by** independent testing of storage faults.

**How it showed.** The ledger stopped at the next power cut, and neither a new fence nor a restore worked.

**Cause.** Nodes never read their link again, and both remedies needed the latest.

**Fix.** Nodes mend both copies. The remedies go by the latest sound link, and assume the longest lease.

**Test.** `a_fence_is_made_anew_though_the_archives_link_is_damaged`. The first case no longer shows on real processes. The test has not been run without the fix.

**Cost.** A restored cluster with no sound link waits a week, or for `fence --stopped`.
