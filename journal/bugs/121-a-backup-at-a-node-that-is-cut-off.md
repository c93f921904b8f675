# 121. A backup or an audit failed at a node that was cut off, and status said that all was well

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One node of four was cut off from the others, but not from the operator, and its replicas had been replaced. Every shard served. Of 12 backups 4 failed after a minute or hung, and of 24 audits one failed.
Both blamed the shards, and status showed nothing (G5, D24).

**Cause.** The library gave the work to whichever node answered first, and took that node's failure as final.

**The fix** is in `crates/client/src/admin.rs` and `crates/client/src/nodes.rs`. A backup stays with that node only if it leads a shard, or a leader hears it as a voter. Otherwise it goes to a node that leads.
An audit that has reached no shard at all is made once more, by a node that leads. A wrong choice costs only time.

**The tests** are `a_backup_passes_over_a_node_that_is_cut_off` and `an_audit_passes_over_a_node_that_is_cut_off`, in `crates/pennyrail/tests/processes/isolation.rs`. Both fail without the fix.
In the first case, none of 12 backups and none of 24 audits now failed.

**What it cost.** A backup that first meets a node which leads nothing asks every node for its status. That takes a second if one is down, and so does the search after an audit that has reached no shard.

**What was tried to break it.** Another tester reran the first case, and made 196 audits and backups under cuts of one or two nodes, in one direction or both. None failed.

## Status

**Cause.** A leader misses a voter that is cut off, but nobody missed a node that votes nowhere, and a node's status does not say whom it hears.

**The fix** is `Survey::probe_links`, in `crates/monitor/src/survey.rs`. With the new request `Reach`, status has each such node call one that serves and has just answered. If that gets no answer in a second, the node calls three.
If those fail too, the finding `node_cut_off` names it. A node calls only one of which it has a record, since it greets whatever it dials with the nodes' secret.

| option | why not |
| --- | --- |
| Report how long the node has heard no other | It misses a node that hears and is not heard. An idle node whose few gossip partners are down is silent too. |
| Ask it `WhoLeads`, which the last release knows | Any packet from the leader answers that, so it too misses a cut in one direction. |
| Let every node ping the others all the time | It adds traffic to every cluster, for a question that only a viewer asks. |

**The tests** are in the same file. `status_names_a_node_that_no_other_hears` was the expected failure. It now also heals the cut, and then cuts one direction alone.
The others are `a_node_that_reaches_one_of_those_that_serve_is_not_called_cut_off` and `a_node_cannot_be_made_to_call_a_stranger`.

**What it cost.** One new request, which is sent only to nodes that support format 3, so a node of the last release is not checked. Each status costs one more call, and one between nodes, for each node that votes nowhere.
It takes two seconds longer while such a node is cut off. While no shard has a working leader nothing is checked, and other findings say so.

The node's own HTTP API is still cut off with it, and a backup that is under way there when the cut comes fails. The finding says to send callers only to nodes whose `/readyz` passes.

**What was tried to break it.** A third tester tried cuts in one direction and in both, a delay of 400 ms, a restart, a wipe, a drain and a former voter that was cut off, on new and mixed clusters.
Each full cut of a node of this release was named, and 506 calls of status under load gave no false warning.
