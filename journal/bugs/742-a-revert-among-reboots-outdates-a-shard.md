# 742. A revert among reboots can leave a shard outdated

**Found by** the random search of reverted machines, once it rebooted the other machines too: 2 seeds of 7,000. It has not been seen on real processes. **It is open.**

**How it shows.** Under seed 2291 a leader is reverted, takes payments and is restarted, and both other machines reboot within 2 s of that. The shard is then outdated, and serves nothing. No balance is spent twice.
That seed fails with the fixes of bugs 621 and 717 turned off too.

**Cause.** It has not been traced. It is probably the rival log that [log marks do not cover](../decisions/log-marks.md#what-is-not-covered). A written story with those three faults does not show it. No fix has been tried.

**Test.** `known_bug_742_*` is that search, which fails for any other stop, and for a balance that is spent twice. Seed 655 of the search with crews was filed here too. That was [bug 1801](1801-a-snapshot-has-no-digest.md), and is fixed.

**Another stop.** At `d3747eb1`, seed 1889 of that search ends with three followers in term 22, one of them unvouched and none outdated, and a payment fails 5 s after the last fault. It has not been traced, so it may have another cause, and may or may not end by itself. [Later changes of timing](../decisions/moving-payers.md) left none of the search's 2,500 seeds that shows it. They are no fix. The search now runs that seed too, and fails for any such stop.
