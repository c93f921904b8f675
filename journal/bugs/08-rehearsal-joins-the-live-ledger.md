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

**A silent archive.** While that other archive did not answer, the member still took replicas, as it must through an outage of its own. From format 3 it logs the address at which it last found its own archive, from the write with which it founds or joins, and under any other
it takes no replica until that has answered. A folder that names no address, as one of format 2, goes by the other nodes: if any of them reaches the archive, there is no outage, and it waits. Either way it stays ready, and keeps what it holds.
The tests are `a_member_takes_no_replica_while_another_clusters_archive_is_silent` and the two after it in `join.rs`, and `archives::while_no_archive_answers_only_the_members_with_the_usual_address_take_replicas`.
It costs a record of format 3. A node whose `--archive` is changed during an outage takes no replica until that ends, and nor does a node of format 2 that restarts while it alone is cut off from the archive.

A second reader restarted three nodes without their archive. On folders of the last release a shard split. After the upgrade and under a new address it was refused, with "0 answered", and a currency was still created.
Once the archive was at that address shards split, and did so again after restarts in the next outage.

**What is left.** The usual address may itself lead elsewhere, through a mount, a name or the `AWS_*` variables, and a folder of format 2 may meet both archives silent. The node then has the same files and hears the same as in an outage of its own archive, in which
it must take replicas. Such a node has the live cluster's own folder, which no step of a rehearsal gives it. The test is `known_bug_08_*`, in `join.rs`.
