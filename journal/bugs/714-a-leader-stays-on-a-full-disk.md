# 714. A leader stayed on a full disk beside an empty one

**Found by** independent testing of the fix of [bug 690](690-a-shard-circles-among-full-disks.md), which caused it: the script (`scripts/salvage/714-leaders-disk.py`).

**How it showed.** A follower left a full disk, which was then enlarged. When the leader's filled, it would not go there for 30 minutes.

**Cause.** For any node that it had tried, the leader waited twice the longest pause of all.

**Fix.** It waits for 10 s, and twice the pause that another replica would take for that node.

**Test.** `a_leader_leaves_its_full_disk_for_one_that_has_been_enlarged`, which failed before.

**Cost.** Among disks that are all too small, a leader moves sooner, and its successor starts the count again.
