# 58. After a power cut, a shard waits for `trust` if one folder is older than its replica

**How it showed.** In the outside check's run `round` on `1aca129`, a node's folder was copied, a split then gave it a replica, and the power was cut with that copy put back.
The new shard never had a leader again, though its other two folders were sound. The run does not give `trust` after that fault, and went on to harm disks: first one of the two, and
three minutes later the node of the copy. Status then said rightly that too few copies were left.

**Cause.** This is a price of [the fix of bug 1](01-retired-shard-comes-back.md). The node no longer makes the replica again, so the unanimous election that follows a power cut lacks its vote. `c61c1d0` made it again,
blank, and went on. Such blank votes are what elected a retired shard.

**What is left to try.** No fix has been tried. The two sound replicas cannot tell themselves from two old copies by their logs, but the archive's marks or the boots that they remember may do.
Until then the shard waits, as it does for a wiped disk, and [`trust`](../../docs/guides/recover.md) ends the wait.

**Test.** `known_bug_58_a_shard_serves_after_a_power_cut_though_one_folder_is_older_than_its_replica`, which is expected to fail.
