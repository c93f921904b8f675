# 521. After a zone's outage of 3 s, a dead node's replicas wait 40 s

**Found by** independent testing of the fix of bug 348.

**How it showed.** One node of a zone was destroyed while the other two paused for 3 s. `158f405f` repaired that in 10 s. The script is `scripts/machines/521.py`.

**Cause.** The early survey counted as proof that the zone was returning, even when most of it was back before the repair was due.

**Fix.** It counts only while most of the zone is still silent, so no repair waits that did not before.

**Cost.** None.

**Test.** `a_repair_does_not_wait_once_most_of_a_zone_is_back_from_a_brief_outage`.
