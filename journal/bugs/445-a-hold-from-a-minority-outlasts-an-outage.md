# 445. A hold that was opened without most nodes outlasts an outage

**Fixed in format 6** by [logged time](../decisions/logged-time.md) for a restart, and for a reboot once most nodes are back. The test is now an ordinary one. A reboot of the minority alone is in the fault model.

**Test of what is open.** `known_bug_445_*` is expected to fail. It plays the reboot of the minority alone.

The rest is as it stood before.

**Found by** the author of the fix of bug 260, of which it is the rest.

**How it shows.** Four nodes of seven are gone, a hold is opened, and the other three are off for longer than its lifetime. Its payer then waits for that lifetime. So it is if a check was only slow, and the outage comes within a second.

**Cause.** No check has confirmed the date, so the hold has a timer, which counts no outage.

**Open.** To let the store confirm the date was the idea. It would bring back [bug 464](464-a-shared-leap-shortens-holds.md): a minority that was frozen with the store sees the same run, and there the hold would be short. `a_hold_is_whole_though_its_frozen_leader_is_gone_before_any_check_of_its_date` is that run. So after a reboot this wait is the price of a right answer.
After a mere restart, a timer could count the outage by the uptime. That has not been built: a timer's age is logged by its shard, and an uptime by one machine, so each logged age would need a date, and a new command. It would shorten a wait, and leave the reboot.

**Test.** `known_bug_445_*` is expected to fail.

Seed 710240 of `disaster`, one of 1,500, seems to be this bug by its trace: a hold of an hour was opened just after a reboot, and a backup of that moment was restored two days later.
