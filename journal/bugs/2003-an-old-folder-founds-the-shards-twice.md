# 2003. An old folder founds the shards twice

**Found by** independent testing of the standby, on `0765af22`.

**How it showed.** The standby's folder went back to before its promotion. It founded the shards again in the same cluster, so two groups owned the same keys.

**Cause.** The old folder still had the cluster's id, so it took the closed fence for its own unfinished work. `init` did the same, with or without `--restore`.

**Fix.** Each founding has an id, and no node runs on it until the archive's create-only `leases/founded` names that. A standby that finds the note joins as an empty node, also if it first reaches the archive long after its start. `init` is refused. A cluster of an earlier version is known by what its nodes have written. `origin-links` is written only by the founding that has won, so no late write gives it another attempt's links.

**Tests.** `an_old_folder_founds_no_cluster_a_second_time` and `an_old_folder_of_the_standby_joins_*`.

**Cost.** Four more requests in a founding. If the command is killed before the note, the node's first start needs the archive. A folder that is lost between the note and that start needs a new restore, as it did.
