# 195. An overruling is lost if its leader fails before the next heartbeat

**Found by** playing every script under 16 seeds.

**How it showed.** `disks/overruled-new-group-is-repaired-once-compared` left its payment unanswered under 5 of them, until the archive was back. No answer was wrong.

**Cause.** A leader confirms `trust --without-archive` at once, and its followers learn of it with the next heartbeat. In the two seeds that were traced, the script destroyed the leader at the instant of its answer.
The next leader had never heard of the overruling, and waited for the archive.

**Open.** The cost is that the operator must repeat the command. A fix would hold the answer until a quorum has logged the caveat.

**Test.** `known_bug_195_an_overruling_outlasts_the_leader_that_has_just_confirmed_it` plays the script with no pause between the answer and the loss.
