# 99. Status called a lost majority an election

**Found by** a tester of the fixes to drains. **It is open.**

**How it showed.** Two of a shard's nodes were started on copies of their folders from before the split that made it, and the third was off. Status said only "No leader just now", as a warning, for as long as that lasted.

**Cause.** A voter counted as found if its node answered with the right disk. One that lacked its replica was discounted only beside an unvouched replica, and here no replica answered at all.

**The attempt that failed** (`dc255d6e`). In a shard with no leader and no unvouched replica, a voter whose node lacked the replica counted as missing. The first case then gave `no_majority`.
But a tester of that change found that a survey which straddles the end of a merge sees the same: the old route, and no replica of the giver. With no fault, 10 of 2,560 calls of status were critical, and spoke of a restore.
That is worse than the bug, so it was undone. Reading the routes again after the nodes have answered might tell the two apart, and has not been tried.

**Test.** `known_bug_99_voters_whose_folders_lack_the_shard_are_no_majority`, in `crates/monitor/tests/surveys.rs`.

After the undoing, none of 1,801 calls of status was critical, on real processes across 396 merges.
