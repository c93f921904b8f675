# 2016. One slow clock made a search overstate what it had covered

**Found by** independent testing of old keys, packs and the index, on `0765af22`. **Fixed.**

**How it showed.** A file of today was away, and the first shard's leader was an hour behind. A search lacked a payment of 5 s ago, and said that it was complete from an hour ago.

**Cause.** `unsearched.until` was capped by that machine's wall clock.

**Fix.** The cap is gone, so the time is the midnight after the last day that was not searched. The cluster's date would be no sound cap either, since records keep their dates when the clocks step back.

**Cost.** The time may be in the future. Until a new index has read its first files it is in the year 2149, which is the last day that a file can have.

**Test.** `what_a_search_has_not_covered_does_not_end_at_its_machines_clock`, which was seen to fail without the fix.
