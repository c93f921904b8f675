# 530. A slow store is no witness at a start

**Found by** independent testing of the store's clock (`scripts/store-clock/bucket.py slow 0.3`).

**How it showed.** All nodes restarted with clocks 5 minutes ahead, beside a bucket that took 300 ms an answer. Up to 22 entries were misdated, and early keys were paid.

**Cause.** A run's first look takes several requests, and a check waited only half a second for it.

**Fix.** It waits 5 seconds for a run's first reading, unless the look fails.

**Cost.** If all nodes restart while the store hangs, entries wait for those 5 seconds.

**Open.** A slower look is still no witness. With no limit, a store that hangs would stop right clocks for a look's timeout, which is 20 s or more.

**Tests.** `weak_witness::nodes_that_start_*` failed before the fix. `known_bug_530_*` is expected to fail.
