# 69. Status took a dead voter for a spare node, if it had been renamed

**Found by** a second reader of the fixes to status and drains.

**How it showed.** A voter was restarted with another `--name`, and later died. Status gave no `node_dead`, and so listed it among the nodes on which no shard counts, while it asked for the old name to be brought back.

**Cause.** A roster keeps the name that a node had when its replica was made, and status matched voters to nodes by name.

**Fix.** Status names each voter by the present record of its address. `drain` and `remove` went by addresses already.

**Test.** `a_dead_voter_that_had_been_renamed_is_not_taken_for_a_spare_node` in `crates/pennyrail/tests/processes/status.rs`, which fails without the fix.

**Cost.** None.

**A second fix.** A tester of the recent fixes found that `pennyrail shards` and `/v1/shards` still gave the old name, which by then could be an idle node's. They now go by the nodes' records too, at the cost of one more request.
A token without the scope `read` may not have those records, so `pennyrail shards` shows it the rosters' names. The test is `the_list_of_shards_has_a_renamed_voters_present_name`, in the same file, which fails without the fix.

**What was tried to break it.** On real processes, a voter and a spare exchanged names, and the voter then died: status and `remove` were right. At `30d53e97`, `pennyrail shards` and `/v1/shards` still gave the old name, and so put the shard on the spare.
