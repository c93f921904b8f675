# 2264. A move began in a joint roster, and the shard's leader stopped

**Found by** the simulator, at seed 116 of `replicas`. The code is the same in `0765af22`. **Fixed.**

**How it showed.** A shard was going from five replicas to three, and its joint roster was committed. The policy then went back to five, while a voter was being drained. The leader logged a roster that does not follow from the one before, and stopped, as any replica would that applied it.

**Cause.** The group passed for idle, since it had as many members as the policy asked for. So a move added a learner to the joint roster.

**Fix.** A group with a joint roster is not idle. It costs nothing.

**Test.** `seeds_in_which_the_number_of_replicas_changes_pass`, unchanged, which failed without the fix. It meets the case only by that seed's luck.
