# 449. A full node holds two shards twice

**Found by** `a_full_node_gets_all_its_replicas_back_after_a_reboot_*`, once a change of the timekeeping had moved its course.

**How it showed.** A rebooted node with a limit of 800 accounts held 990 for a moment.

**Cause.** Beyond the limit copies run one at a time, but the next began before the replica that the last one replaced had gone.

**Fix.** It waits for that too, while that group has a leader.

**Cost.** A full node gets its replicas back a little later, and a learner that cannot catch up delays the others.

**Test.** That one, which failed without the fix.
