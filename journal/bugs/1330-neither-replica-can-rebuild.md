# 1330. After two outages in turn, neither replica that is left can rebuild

**Found by** seed 8 of `disaster`. No release had it.

**How it shows.** One voter's disk is slow. The leader stops, its successor records it as out, and the successor's disk is then destroyed.
`rebuild` refuses the slow voter as late, and the stopped one as out. Both refusals are right, and `trust` passed over a shard that awaits its crew. So one lost disk needed a salvage, though the two that were left had everything between them.

**Fixed.** `trust --lost` now tells the waiting winner that the member's disk is given up, and vouches for no other replica of that shard. This is the rule that [crews](../decisions/crews.md#the-way-out) already had after a power cut, with the same record at the fence.

**Not chosen.** To record no crew until each member holds the mark's tip would make the rebuild enough. But a failover would then wait for a second mark. It was not tried.

**Tests.** That seed, and `crews::or_for_the_word_that_the_disk_of_the_second_is_lost`. No test of real processes has this case.
