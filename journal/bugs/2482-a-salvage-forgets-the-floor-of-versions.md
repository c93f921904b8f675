# 2482. A salvage forgets the floor of versions

**Found by** independent testing of the fix of 2242, before any release had that. **Fixed.**

**How it showed.** A restored cluster with no backup of its own and no shipped log lost a shard, and with it a freeze and a thaw. After half of such salvages, a duplicate of the lost thaw undid a new freeze.

**Cause.** The lost range began from the backup that the cluster was restored from, whose floor lacks that restore's leap. The replay gave the account its leapt version, and the next leap could end below it.

**Fix.** The replay raises the floor to each version that has leapt.

**Test.** `a_replayed_version_that_has_leapt_leaps_again_after_the_salvage`, for freezes and for labels.

**Cost.** None.
