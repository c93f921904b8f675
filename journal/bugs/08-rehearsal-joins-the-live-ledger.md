# 8. A rehearsal joins the live ledger

**Found by** the review of `c61c1d0`.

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

**What was tried to break it.** A member that restarted with another cluster's archive took replicas until its first check had ended. It now takes none until then, which is 5 s at most if the store hangs.
The test is `a_member_takes_no_replica_before_its_archive_has_been_checked`, in `crates/node/src/cluster/join.rs`, which fails without that. A node that was wiped while the archive was away waited, said so, and joined when the archive was back.

**A silent archive.** While that other archive did not answer, the member still took replicas, as through an outage of its own. Format 3 logged the address at which it had last found its archive, and took replicas under that
address alone. A folder without one went by whether its peers reached the archive. But the usual address may itself lead elsewhere, through a mount, a name or the `AWS_*` variables.

Both rules were replaced by one: a node takes no new replica until this run has found its own cluster's id in the archive. It keeps what it holds, and serves.
The price is that a node which starts during an outage takes part in no split or repair until that ends, not even the replacement of its own replicas after a reboot.
The tests are `a_member_takes_no_replica_on_the_word_of_an_earlier_run_or_of_other_nodes` in `join.rs`, and `archives::members_that_start_while_no_archive_answers_take_replicas_only_once_they_have_found_their_own`.
