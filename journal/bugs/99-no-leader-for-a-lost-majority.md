# 99. Status called a lost majority an election

**Found by** a tester of the fixes to drains.

**How it showed.** Two of a shard's nodes were started on copies of their folders from before the split that made it, and the third was off. Status said only "No leader just now", as a warning, for as long as that lasted.

**Cause.** A voter counted as found if its node answered with the right disk. One that lacked its replica was discounted only beside an unvouched replica, and here no replica answered at all.

**The fix.** In a shard with no leader and no unvouched replica, a voter whose node lacks the replica is missing (`crates/monitor/src/shards.rs`). Only a leader would make it again. That holds only if the routes, which a survey reads first, name the shard already,
so one that is made during the survey is not taken for lost. The first case, on real processes, now gives the critical finding `no_majority`, which names all three nodes.

**Test.** `voters_whose_folders_lack_the_shard_are_no_majority`, in `crates/monitor/tests/surveys.rs`, fails without the fix.

**Cost.** None. Nobody else has tried to break it yet.
