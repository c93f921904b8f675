# 99. Status called a lost majority an election

**Found by** a tester of the fixes to drains.

**How it showed.** Two of a shard's nodes were started on copies of their folders from before the split that made it, and the third was off. Status said only "No leader just now", as a warning, for as long as that lasted.

**Cause.** A voter counted as found if its node answered with the right disk. One that lacked its replica was discounted only beside an unvouched replica, and here no replica answered at all.

**The attempt that failed** (`dc255d6e`). In a shard with no leader and no unvouched replica, a voter whose node lacked the replica counted as missing. The first case then gave `no_majority`.
But a tester of that change found that a survey which straddles the end of a merge sees the same: the old route, and no replica of the giver. With no fault, 10 of 2,560 calls of status were critical, and spoke of a restore.
That is worse than the bug, so it was undone. After the undoing, none of 1,801 calls of status was critical, on real processes across 396 merges.

**Fix.** A node deletes a merge's giver, or a replica that has been moved, on hearing of a later route. So a survey now asks each node that lacks its replica of a leaderless shard for that node's own routes, after its status.
The voter counts as lost unless they show a later route without it. The first node's routes would not do, since it may not have heard yet. Such voters are named only if the others are no majority, so a shard that awaits `trust` still says so.

**Tests.** Both are in `crates/monitor/tests/surveys.rs`. `voters_whose_folders_lack_the_shard_are_no_majority` was the expected failure.
`a_shard_that_is_merged_away_or_moved_during_a_survey_has_not_lost_its_majority` guards against the first attempt's bug.

On six real processes, the first case gave `no_majority` at each of the five nodes that were up. With no fault, none of 3,443 calls of status was critical, across 226 merges and as many splits.

**Cost.** One more request to each node that lacks its replica of a shard with no leader. If that node does not answer it, the survey takes up to a second longer, and the voter is not named.

**On real processes** another tester asked for status 59,275 times through about 1,850 splits, 1,820 merges and 296 drains, on 4 to 12 nodes, with pauses, restarts and both releases. No answer was critical.
