# 195. An overruling is lost if its leader fails before the next heartbeat

**Found by** playing every script under 16 seeds.

**How it showed.** `disks/overruled-new-group-is-repaired-once-compared` left its payment unanswered under 5 of them, until the archive was back. No answer was wrong.

**Cause.** A leader confirms `trust --without-archive` at once, and its followers learn of it with the next heartbeat. In the two seeds that were traced, the script destroyed the leader at the instant of its answer.
The next leader had never heard of the overruling, and waited for the archive.

**Fix.** The leader proposes an empty entry, which carries the overruling, and answers once that is committed and every voter that answers has synced it. If it loses the lead first, it tells the operator to run the command again.
A bare quorum, which was the first sketch, is not enough: of the two voters that outlive the leader one would still be provisional, and so the next leader would be in doubt.

**What it does not cover.** A voter that was away during the command has not heard of it. If the leader fails just as that voter returns, the shard waits for the archive or the operator again.

**Test.** `an_overruling_outlasts_the_leader_that_has_just_confirmed_it` plays the script under 24 seeds, with no pause between the answer and the loss.
