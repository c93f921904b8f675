# 530. A slow store is no witness at a start

**Found by** independent testing of the store's clock (`scripts/store-clock/bucket.py slow 0.3`).

**How it showed.** All nodes restarted with clocks 5 minutes ahead, beside a bucket that took 300 ms an answer. Up to 22 entries were misdated, and early keys were paid.

**Cause.** A run's first look takes several requests, and a check waited only half a second for it.

**Fix.** The first was to wait 5 seconds, which only moved the limit. Now [the uptime](../decisions/gaps-and-uptime.md) decides. Clocks that it bears out wait half a second. Others wait until the look ends, and if that fails they date nothing. In format 4, whose log has no uptime, all wait until the look ends. A folder's clock is also given as long to answer as the look took.

**Cost.** In format 4, a restart of all nodes beside a store that hangs delays new transfers for the look's timeout, 20 to 60 s.

**Tests.** `they_wait_for_it_however_slow_it_is` and `right_clocks_do_not_wait_for_a_store_that_hangs_*` failed without it.
