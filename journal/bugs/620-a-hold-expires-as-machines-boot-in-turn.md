# 620. One machine that booted after a step of every clock expired all holds

**Found by** the seeds: `notices` 139 on `daab039e`, and `notices` 584 and `replicas` 87 and 123 on `ac50694d`. About one in 750 of those kinds showed it.

**How it showed.** A hold of an hour was gone within seconds, and its money was spent. Every clock, the store's too, had been stepped forward, and machines were booting in turn.

**Cause.** We first took it for bug 446, but one boot is enough. A trace of each node's kept time showed why.
A node whose time the store contradicted told nobody its kept time, until its own check had ended. To a node that asked in that moment, all the others seemed to have just started. So it took the step for an outage, and then vouched for it to all of them.
That silence came with the store's clock.

**Fix.** A node withholds its kept time only if its own wall clock agrees with that, as after a freeze.

**Test.** `a_hold_is_whole_though_one_machine_boots_just_after_a_step_that_the_store_shares`, which failed before.

**Cost.** None was seen.

**What was tried against it.** 1,500 seeds each of `notices` and `replicas` passed, where four had failed. So did 500 each of `clocks`, `leaps`, `witnessed-leaps` and `disaster`.
Of 500 of `fence`, seed 5078 left a call unanswered, which was not traced. Two of 400 of `disaster` had done so before. Nobody has tried it on real processes.
