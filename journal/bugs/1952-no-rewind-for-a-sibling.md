# 1952. No rewind after a second restore from the first cluster's archive

**Found by** independent testing on real processes, on `da12cf7d`, in 3 trials of 3. Nothing is lost, and the feed gives no wrong event.

A is restored as B, and a consumer follows B. That backup was the wrong one, so an earlier backup of A is restored as C, which replaces B. The consumer gets 410 `cursor_lost` with no `rewind`, and must start again.

**Cause.** C knows the cuts of its ancestors, and B is none of them. The right rewind goes to the earlier of B's cut and C's, but nothing in C's logs has B's. To put it there needs a new format.

**Fix.** The restore finds the cluster that it replaces, reads the backup of A that this descends from, and gives each new shard the earlier of the two cuts as that cluster's. It is the cursor that a shard keeps for an ancestor, so readers are unchanged.

**Test.** `a_consumer_of_a_restored_ledger_rewinds_after_another_backup_of_the_first_has_replaced_that`, with the backups in either order.

**Cost.** Such a restore reads two backups more, before it closes the fence. There is still no rewind if B's backup is gone, if B came from an ancestor of A, or if the restore has failed after it had closed the fence, and was run again.

## The rest

**Fix.** If the backup that B came from is gone, or is not A's, the restore reads B's own newest backup. Its shards keep their cut of A, whether A is an ancestor or a sibling. If the source leads only to a cluster that has shipped nothing, as after a first attempt, the restore takes the clusters that this one has replaced, from its note `leases/replaced-archives`.

**Tests.** `so_it_does_if_the_backup_that_its_own_came_from_is_gone_*` and `so_it_does_if_its_own_came_from_a_further_ancestor`. Both fail without B's own backup.

**What is left.** If both of those backups are gone, nothing that the restore reads has B's cut. The consumer gets 410, and reads the feed from its start, as after any restore that has lost all that it read.
