# 1803. A winner gave way for good to a learner that was being promoted

**Found by** seed 60000528 of `slow-store`, at `da12cf7d`. No release had it, and nothing was lost.

**How it showed.** The leader of a crew proposes a learner's promotion, sends the learner more entries than the other members, and is wiped. Each winner then gave way to the learner after 500 ms.
So status never said `awaits_crew`, and `rebuild` and `trust` saw no shard to free.

**Cause.** The fix of [bug 1333](1333-a-winner-gives-way-to-a-learner.md) counted a voter of the winner's last roster, even if that was not committed. Such a replica cannot campaign.

**Fixed.** A dissenter counts only if it votes in the winner's roster, or in the one that its own commit index reaches.

**Test.** `lost_members::a_winner_that_lacks_its_crew_says_so_*` failed under 20 seeds of 20. It also holds the fix of bug 1333, which had no test.
