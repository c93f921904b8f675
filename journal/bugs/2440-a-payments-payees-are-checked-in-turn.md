# 2440. A payment's payees were checked in turn

**Found by** seed 70000299 of `lasting`, on `0765af22`. **Fixed.**

**How it showed.** One unknown payee, named eight times behind a slow disk, took 3.8 s. Seven payees on a distant shard took 7 round trips, and 28 if they did not exist.

**Cause.** A request waits for one check at a time, and a payee that seems missing needs a confirmed read too.

**Fix.** While it waits for one, the later payees are asked about for the cache. The ledger stops at the first missing payee, so the checks do too.

**Cost.** A payment that is rejected for its first payee may have asked about the others for nothing.

**Tests.** `the_payees_of_a_payments_fees_are_checked_together` and `none_is_checked_after_one_that_is_missing` failed without the fix.
