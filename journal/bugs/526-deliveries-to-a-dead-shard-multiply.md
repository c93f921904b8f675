# 526. Deliveries to a dead shard multiply

**Found by** independent testing of the fix of bug 340.

**How it showed.** With 16 of 32 shards down, four nodes' CPU rose from 69% to 155% in a minute, where `158f405f` stayed at 27%. The script is `scripts/repair/526.py`.

**Cause.** A queue knew a delivery by its range of numbers. So the failure of an old copy ended the newer one, and sent eight more. Small deliveries made that common.

**Fix.** It knows each delivery by its identity.

**Cost.** None.

**Test.** `the_failure_of_an_older_copy_does_not_end_the_delivery_that_replaced_it`.
