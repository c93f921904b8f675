# 2262. The list of lost requests read records that a shard had only in part

**Found by** the simulator's check that a salvage keeps what was shipped, at seed 324. It came with the fix of bug 1957, and no release had it. **Fixed.**

**How it showed.** A shipped shard had a hold's record without its terms. The salvage had lost nothing, but `backups lost` reads a shipped shard's records by the same function.

**Cause.** It took all of a shard's buckets, also those of keys that it did not serve. A copy brings records before their terms.

**Fix.** Only keys that the shard serves, or has sealed, count. It costs nothing.

**Test.** `a_salvage_replays_the_archive_and_rebuilds_debits`, which failed without the fix. No wrong row of the list itself was seen.
