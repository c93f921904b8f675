# 8. A rehearsal joins the live ledger

**How it showed.** The guide gave a rehearsal's machines the live kit, and changed only its archive. Their empty nodes joined the live cluster, later splits put whole
shards on them, and throwing the rehearsal away destroyed half of the keys. It took no fault.

**Cause.** An empty disk took the configuration of whichever seed welcomed it. Placement never asked whose archive a node had.

**Fix.** An empty node that is welcomed first asks its archive whose it is (`ArchiveTask::FindOwner`), and joins only that cluster. If only another answers, it stops and says why.
It does not take up a cluster's format before that either. A member whose check finds another cluster's archive gives its condition as `Leaving`, which no leader chooses, and
drops any `Create` that was on its way. The guide now makes a kit for the rehearsal.

An archive that is out of reach or unclaimed is no evidence: a rehearsal's node may start before the restore has claimed its prefix, or with a wrong key. So the node waits then.

**Tests.** In `crates/pennyrail/tests/processes/archives.rs`: `an_empty_node_joins_only_the_cluster_that_its_archive_belongs_to` and
`a_member_that_is_given_another_clusters_archive_takes_no_replica`.

**Cost.** Joining takes one read of the archive and one more round trip. **A new or wiped node does not join while it cannot reach the archive**, so during an outage a repair can use
only the spares that have joined already. Machines that share no archive no longer form a cluster. No format has changed.

**What is left.** A member that restarts with another cluster's archive can take a replica until its first check has ended, or for as long as that archive does not answer. It cannot
wait for the check, since shards must split and be repaired while the archive is down. Such a node has the live cluster's own folder, which no step of a rehearsal gives it.
