# 461. A quorum that was frozen with all its clocks outlives its lease

**Found by** an independent reading of the known limits. The fault model assumes that it does not happen.

**How it shows.** Every node in reach is frozen past the lease, and wakes without the fence. The cluster answers, though it may have been replaced.

**Cause.** No uptime in reach has seen the time pass.

**Open.** Only a look at the fence before each batch's answers could tell, and then no payment would outlast an outage of the store. That has not been tried.

**Test.** `known_bug_461_*` is expected to fail.
