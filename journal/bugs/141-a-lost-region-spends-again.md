# 141. A region that was replaced from a copy of its archive spends again

**How it showed.** Nine nodes lost power, and the ledger was restored from a copy of their archive. When their power came back they served within 10 s, and one balance was spent in both ledgers.

**Cause.** A restore fenced whatever `--from` named. Nothing in an archive said whether it was the one that the nodes read.

**Fix.** An archive records where its cluster's fence is, and a restore closes it there. If it cannot, or finds only a copy at that address, it is refused unless it is given `--destroyed`.
The fence may be in a third place, which outlasts the region. See [the lease](../decisions/fence-lease.md).

**Tests.** In `crates/pennyrail/tests/processes/leases.rs`: `a_restore_from_a_copy_of_a_lost_archive_is_refused_unless_the_old_cluster_is_declared_destroyed` and
`a_fence_in_a_third_place_stops_the_old_cluster_and_admits_one_restore_from_any_copy`.

**What no check can see.** A copy with the original's address and identity: a volume that was cloned block by block and mounted at the same path, or a server's name that now leads to a replica.
