# 447. Two frozen nodes outvote one that was paused, and spend a balance again

**Found by** independent testing of the fix of bug 342, on real processes (`scripts/core/447-448.py`, mode `paused`). No release has it.

**How it showed.** A cluster was replaced while two of its machines were frozen and the third was paused. It then paid what its replacement had spent.

**Cause.** The paused node had not counted the time, so its right clock passed for one that had stepped.

**Fix.** A node whose lease has ended by its uptime puts no kept time in its packets, and the lead of such a node is never excused. No format changes. A paused peer of `158f405f` is still excused.

**Cost.** [Bug 460](460-a-start-with-a-wrong-clock-ends-every-lease.md).

**Test.** `nor_do_they_outvote_one_that_was_paused_or_down_meanwhile` failed without the fix.

The fix of [bug 465](465-a-short-freeze-pays-twice.md) has replaced this one.
