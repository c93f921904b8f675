# 2471. Two voters are unopposed after a third has joined

**Found by** independent testing of the fix of [2050](2050-one-idle-machine-down-stops-a-switch-over.md), before any release had that. **Fixed.**

**How it showed.** A replacement served on A and B. B acknowledged C's promotion, and failed before it heard that this was committed. A and C confirmed a payment as a crew. After a power cut A came back on an old copy, and C was slow to boot. B won with A's vote, and the money was spent again.
In 0.3.0 the same could fork a new cluster's first shard, if A was put back with its memory.

**Cause.** A winner whom every voter endorses asks no archive, and meets no crew. B counted the voters of the roster that it had applied. The step from two voters to three is not joint, so A and C were a quorum of a roster that B had only in its log.

**Fix.** It needs the voters of that roster too. Otherwise it goes to the archive, as when any voter is away.

That alone was safe, but in the simulator the shard then waited for good: after the power cut C would follow only a winner that had asked for its vote. So a roster that has served also grows through a joint one, from format 5 on. B then knows that C votes before A and C can commit.

**Tests.** `two_voters_do_not_serve_alone_once_their_logs_have_a_third` and `a_voter_that_has_promoted_a_third_is_not_unopposed_without_it`, each with a planted bug.

**Cost.** A replacement needs both of its first voters for one more commit. An election in the middle of a new cluster's step needs the new voter or the archive.
