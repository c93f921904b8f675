# 2581. A restored leader drew a member's id again

**Found by** seed 2271 of `any_machine_may_be_reverted_among_reboots_*`, which the fix of bug 2420 had dealt afresh. **Fixed.**

**How it showed.** n0 replaces a replica, and is then restored with its memory to before that. It catches up, leads again, and adds another learner. Every replica that applies that entry stops: "a roster does not follow from the one before".

**Cause.** Its random generator had gone back too, and gave the new learner the id of the first.

**Fix.** A roster that names one id twice is not proposed. The next attempt draws another.

**Test.** `reverted_machines::a_reverted_leader_that_draws_*` plays that seed, which failed before.

**Cost.** None.
