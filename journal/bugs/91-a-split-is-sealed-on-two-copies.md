# 91. A split was sealed on to two copies, after their third node had passed for ready

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** While a split was copying, one of its three nodes came back on a new disk. The guides' gate, `/readyz` and `pennyrail status`, passed within 0.4 s, and the split was then sealed.
The operator went on to the next node, as the guide says, and the new shard was lost for good (D25, B18). With reboots in place of new disks it waited for that node. It showed in 4 runs of 4.

**Cause.** No route names a new group, so the gate cannot see that it is short of a copy. Nor is it repaired before its activation, and its giver did not know.

**Fix.** A new group's leader refuses any parcel from before the seal once a voter's node has said that it will not follow. The giver then aborts, and keeps its three copies.
A node that is still down at the seal needs no such rule, since a route names it by the time that it is back.

**Test.** `a_split_is_not_sealed_once_one_of_its_nodes_has_come_back_without_its_replica`, in `crates/pennyrail/tests/processes/isolation.rs`. The first case now loses nothing, in both of its forms.

**Cost.** Such a split must begin again, where its new shard used to be repaired afterwards. There is no new message.

**The first fix fell short.** The new group needs up to 0.2 s to notice. A second tester aimed at the end of the copy, and in 8 runs of 59 the gate passed just before the seal. So status, which asks every node, now looks at the new groups too,
and warns of a voter that is on another disk or unvouched: `status_warns_of_a_copy_that_a_splits_new_group_has_lost`. The guides' gate then has no such race.

**What was tried to break it.** The aimed runs above. With no such fault, 2,857 splits were begun under load and drains, and only one was refused.
By reading, a refusal that arrived after the seal could have kept a giver from packing a spoiled parcel again. A sealed giver now passes over any refusal.
Its test is `a_sealed_giver_packs_a_spoiled_copy_again_after_a_late_refusal`, in `crates/node/src/handoff/giver.rs`, which fails without that guard.

On real processes, the aimed runs were repeated against the second fix, with 24 wipes and 25 reboots, and the gate never passed before a seal on two copies.

## `/readyz` alone

**How it showed.** `/readyz` still passed until the split had been aborted or activated. An operator who did not wait for status too could lose the new shard.

**Cause.** A node on a new disk knows nothing of the split. No rule at the giver can mend that: however fresh its news of the voters is, a node can lose its disk and come back before the seal commits, or after it and before the activation.
So the node must hear of the split before it is ready.

**The second fix,** since replaced, was this. Before its first 200, a node asks every other for its status, and notes each voter that any replica's roster has at its address. It is not ready while one of those is missing or unvouched,
until its routes have reached the epoch that ends that split. From there the routes take over, so a node whose routes trail an activation is covered too.

Once is enough. A replica is lost only while its process is down, and a new group agrees to its split only when all of its members exist. So the other members were there before the node came back, and a later split names its present disk and boot.
If none of them answers, the giver's replicas are asked whom the split has chosen. A stuck split therefore holds back only its own nodes, and silent nodes hold back none (promise 9). The handoff is as it was.

**The tests** are in `crates/pennyrail/tests/processes/isolation.rs`: `a_node_is_not_ready_until_a_splits_new_group_does_without_its_lost_replica`, which was the expected failure, `a_rebooted_node_of_a_sealed_splits_new_group_is_ready_once_that_group_is_whole`
and `a_sealed_split_whose_new_group_is_silent_keeps_only_its_own_nodes_from_being_ready`. Each fails without the fix.

**What it cost.** Each start of a node whose `/readyz` is asked costs one survey, as `pennyrail status` does, on connections that are then closed. After a restart of all n nodes that is n² connections, which was not measured in a large cluster.
The first 200 takes a second longer while any node is down. There is one new request, `ReceiverRoster`, which is sent only to nodes that support format 3.

**What stayed open.** The node passes if the new group's other nodes are all silent, and the giver's are silent too or have the last release, which has no request that names a split's nodes:
`known_bug_91_a_node_is_not_ready_while_every_other_node_of_its_split_is_silent`. No node that it reaches can then tell it of its part, and it sees just what a node sees beside a dead shard that never chose it.
That node must be ready, by promise 9, so no rule at this node can tell the two apart. To gossip each split's nodes would only move the limit, since a seal cannot wait for every node to have heard.

**On real processes** another tester made about 300 restarts, reboots and wipes that waited only for `/readyz`, beside about 790 splits, some in a mixed cluster. Nodes were ready within 1.6 s, and the audits balanced.

The same holds for a node that a repair has added to the group, if the giver has changed its leader since. [Bug 132](132-readiness-goes-by-a-new-groups-first-members.md) tells of that, which has no test of its own.

## The end of it

The argument that no rule could help assumed that a node beside a dead shard must be ready. Load balancers now have `/servez`, and `/readyz` needs a [census](../decisions/readiness.md), in which silence is a no.
The test is `a_node_is_not_ready_while_every_other_node_of_its_split_is_silent`.
