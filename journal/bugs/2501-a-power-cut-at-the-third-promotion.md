# 2501. A power cut at a new shard's third promotion needed `trust`

**Found by** independent testing of [the fix of bug 2421](2421-a-reboot-while-founding-needs-trust.md), on `c902c600`. **Fixed.**

**How it showed.** Two voters of three are up, and the third joins. The power fails while its promotion is in the logs and not applied. All three return with their own disks, and the shard waits.

**Cause.** A short roster counted as unanimous only if its candidate's log had no longer one.

**Fix.** The candidate also asks the voter that its log adds, and the election is unanimous once that one has agreed too. It then follows the winner, as any rebooted voter does. The model has the rule.
A joint roster for that step would have done as well, but would have changed the course of every seed.

**Test.** `founding::nor_does_a_roster_whose_last_voter_is_being_promoted` cuts the power at 14 moments, with three replicas and with five. It was seen to fail once the candidate no longer asked that voter.

**Cost.** One more ballot in such an election.
