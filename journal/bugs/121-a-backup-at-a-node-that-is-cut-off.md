# 121. A backup or an audit failed at a node that was cut off, and status said that all was well

**Found by** a tester of the operator's tools, on real processes. **It is fixed for the command line's backup and audit, and open for status.**

**How it showed.** One node of four was cut off from the others, but not from the operator, and its replicas had been replaced. Every shard served. Of 12 backups 4 failed after a minute or hung, and of 24 audits one failed.
Both blamed the shards, and status showed nothing (G5, D24).

**Cause.** The library gave the work to whichever node answered first, and took that node's failure as final.

**The fix** is in `crates/client/src/admin.rs` and `crates/client/src/nodes.rs`. A backup stays with that node only if it leads a shard, or a leader hears it as a voter. Otherwise it goes to a node that leads.
An audit that has reached no shard at all is made once more, by a node that leads. A wrong choice costs only time.

**The tests** are `a_backup_passes_over_a_node_that_is_cut_off` and `an_audit_passes_over_a_node_that_is_cut_off`, in `crates/pennyrail/tests/processes/isolation.rs`. Both fail without the fix.
In the first case, none of 12 backups and none of 24 audits now failed.

**What it cost.** A backup that first meets a node which leads nothing asks every node for its status. That takes a second if one is down, and so does the search after an audit that has reached no shard.

**What stays open.** Status has no finding for such a node: `known_bug_121_status_names_a_node_that_no_other_hears`. A node's status does not say whom it hears, and no fix was tried. Its `/readyz` fails.
Its HTTP API is cut off with it, and a backup that is under way when the cut comes stays there until it fails.

**What was tried to break it.** Another tester reran the first case, and made 196 audits and backups under cuts of one or two nodes, in one direction or both. None failed.
