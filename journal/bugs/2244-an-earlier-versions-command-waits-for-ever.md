# 2244. An earlier version's `promote` waits for ever

**Found by** an independent attack on the fixes of the standby. No release had it in this form.

**How it showed.** Beside an upgraded standby, the last release's command waited with no reason given.

**Cause.** Its orders repeat no report, so they never stand (bug 2004).

**Fix.** The standby refuses such an order, and says which program to run. Carrying it out would bring bug 2004 back.

**Test.** `a_late_withdrawal_leaves_no_primary_suspended_*` ends with it.

**Cost.** The operator's program must be upgraded with the standby.
