# 2320. A note of a leap that was dated ahead made holds late

**Found by** independent testing of [bug 1821's fix](1821-a-leap-passes-for-a-restart.md), which caused it. No release had it.

**How it showed.** Every clock, the store's too, was a day ahead for 10 s. The node that last wrote `leases/leaps` was later removed. A hold of 40 s then met an outage of 30 s, and its money was freed 33 s late, in 3 runs of 3.

**Cause.** A note counted if it was dated after the hold's anchor. One that a wrong store had dated tomorrow did so for every hold until then.

**Fix.** A note must also be dated no later than the end of the outage that it disputes, or than the store's clock. A leap that hides in an outage cannot be later.

**Test.** `nor_is_one_that_a_wrong_store_has_dated_ahead`. Its hold of 60 s lasted 80 without the fix.

**Cost.** None. Such a note still counts against an outage that spans its own date.
