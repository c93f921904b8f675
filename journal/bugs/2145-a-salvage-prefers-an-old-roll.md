# 2141 and 2145. A salvage prefers a rolled backup to healthy shards

**Found by** independent testing of the operator's tools, on `0765af22`. It breaks promise 35.

**How it showed.** If the newest backup was a roll's, a salvage exposed and paused idle shards that had all their replicas. If every node had restarted since, it took a busy shard from that backup too, and lost its confirmed payments.

**Cause.** A replica whose cut's number is below the backup's was taken for an old copy. But an idle shard does not log a cut of the shipped log, and nodes forget such a number when they all restart.

**Fix.** A replica also counts as past the backup if its last record is later, or if it has the same records. For a majority the same date will do, and the shipped log shows one that is made of old copies.

**Tests.** `a_rolled_backup_displaces_no_replica_that_is_as_late`.

**Cost.** None.
