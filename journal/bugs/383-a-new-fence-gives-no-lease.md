# 383. A restored cluster's new fence gave no lease for a week

**Found by** independent testing of the operator's tools.

**How it showed.** After `--old-place-gone`, payments waited for 7.7 days.

**Cause.** The end of the wait never reached the archive, and one wait covered both the replaced cluster's leases and the cluster's own.

**Fix.** Nodes keep the last link in the archive, and the two waits are apart.

**Test.** `a_fence_that_is_made_anew_withholds_leases_only_for_those_of_the_replaced_cluster`. The first case no longer shows on real processes. The test has not been run without the fix.

**Cost.** One read of the archive after each look.
