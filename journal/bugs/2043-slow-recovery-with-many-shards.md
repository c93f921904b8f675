# 2043. Recovery from a power cut is slow with many shards

**Found by** independent testing under load, on `0765af22`: 7 to 14 s with 44 to 128 shards, on full cores or beside a store that throttles. **Fixed in part.**

**Traced** in one drill of 64 shards on six nodes and four cores, beside a store that refused two requests in five. Most shards were elected within a second, and half served then. The last took 7 s.
There were 1.5 elections for each shard, so they were not the cause. The archive had 123 log marks afterwards, though every voter was up. Some of those may be from before the power cut.

**Cause.** A winner reads the newest log mark and its keys' levels side by side. If the levels came first, it went on to store a mark, which is two more requests in turn. If the mark came first, it stored none.
The rest is the pauses after failures, which are a second for the levels.

**Fix.** The reading is enough in either order. The drill was not played again, so the gain has not been measured.

**What is left.** Shorter pauses would ask more of a store that is already refusing, and were not tried. `known_bug_2043_*` is expected to fail.

**Test.** `power_cuts::recovery_with_every_voter_stores_no_log_mark` failed without it.

**Cost.** None.
