# 542. A heartbeat made a reverted follower commit the wrong entries

**Found by** the simulator's random reverts, at seed 177. It is in `158f405f`.

**How it showed.** A deposed leader had its uncommitted entries overwritten, and was then reverted to before that. It applied the old entries, and later stopped the shard as a contradicted replica.

**Cause.** A heartbeat commits whatever the follower has once acknowledged, by its index alone.

**Fix.** It names the entry's term and digest too. A follower that lacks that entry refuses its leader, and is replaced.

**Test.** `any_machine_may_be_reverted_to_any_moment_among_other_faults`.

**Cost.** About 15 bytes in each heartbeat.
