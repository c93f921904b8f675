# 1280. A shard waits for a member of its crew that is on an old disk

**Found by** seed 29 of `--faults reboots`.

**How it showed.** One voter came back on a copy from twelve rosters earlier. A second rebooted, won the election, and awaited its crew, which lacked the first. Thirty seconds after the last fault the shard had no leader. Nothing was lost.

**Cause.** A unanimous election would have taken the old disk back, and candidates hold out for one once they hear an unvouched voter's pre-vote. But the copy sent those only to the voters of its own roster, who had both left.

**Fixed.** An unvouched replica also sends a pre-vote to a leader that it refuses and does not know.
To go by its refusal would have been simpler. But an empty disk refuses in the same words, and its shard would then have no winner for `trust --lost` to free, for 5 s in every 25.

**Test.** `crews::a_member_of_a_crew_that_returns_on_an_old_disk_*`. The seed no longer tells this story, and is back among the others.
