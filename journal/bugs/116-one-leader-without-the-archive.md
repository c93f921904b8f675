# 116. One leader without the archive stopped every backup

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A firewall kept one node of four from the S3 server. Every shard served, but no backup was completed in 127 s, with a schedule of 10 s, and four of four by hand failed.
The history of the shard that the node led was not archived either.

**Cause.** A leader gave way only once a search had failed, or at a quarter of its budget, which an idle shard never reaches. The schedule is kept by a leader, so it could stop in the same way.
And the node that takes a backup writes its manifest, but the library chose any node for that.

**Fix.**

- A node is cut off once it has gone 30 s without the archive while another node had it. Its leaders then hand over to voters that reach it. The time starts again whenever no other node reaches it,
  so an outage moves no lead, even if the leader is the first to notice it and the last to see its end. It also starts again at each upload that succeeds, since a full link may fail the checks.
- After a part or a manifest has failed, the node's next check writes. So a node whose key may only read finds out, even if its shards are idle.
- If the node that the library asks has trouble with the archive, it looks for one that has none.

**Tests.** `crates/sim/tests/archive_access.rs` has `history_is_archived_and_backups_are_taken_though_the_leaders_node_is_cut_off_from_the_archive`, and `crates/pennyrail/tests/processes/archives.rs` has
`a_backup_is_taken_by_another_node_if_the_one_that_is_asked_cannot_reach_the_archive`. Both were seen to fail without the fix, the second while it asked a spare node and not yet a follower. Two more in the first file count the handovers in an outage.

**Cost.** Backups still fail for the first 30 s or so, and for 2 s more for each shard that the node leads. A store that every node can read and none can write looks sound to a node that has nothing to write.
So a lead may go to each of its shard's voters once, 30 s apart, before it rests. While the node that it asks has trouble, the library asks every node for its status, and waits briefly for one that is dead.

**What was tried to break it.** The first case was run again, and 14 backups were completed. On real processes with four shards under load, the store refused every request, hung, or refused only writes, for 130 s each.
No lead was handed over for the archive's sake, during any of these or after it.
Another tester saw the lead move when one node's writes hung, when all its packets were dropped, and when it could only read. But a node whose large packets were dropped (an MTU black hole) kept its lead, since its probe of a few bytes passed.
A probe now has 4 KiB: `a_probe_fails_where_only_requests_of_one_packet_pass` fails without that, and in the tester's case backups are completed again. One node's link that carries a probe, but no file, was not tried.
A further tester reran that case. The lead moved within 48 s, 16 backups were completed in 180 s, and status named the node.
