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

**What stays open.** `/readyz` alone still passes, until the split has been aborted or activated: `known_bug_91_a_node_is_not_ready_while_a_splits_new_group_lacks_its_replica`. A node on a new disk knows nothing of the split, and would have to ask every leader.
It could then tell only that some split is under way, since a leader's status does not name the nodes that it has chosen. To wait for each would keep every restarted node unready for as long as any one split is stuck, against promise 9.
That was weighed on paper, and not built.

**What was tried to break it.** The aimed runs above. With no such fault, 2,857 splits were begun under load and drains, and only one was refused.
By reading, a refusal that arrived after the seal could have kept a giver from packing a spoiled parcel again. A sealed giver now passes over any refusal. That has no test.

On real processes, the aimed runs were repeated against the second fix, with 24 wipes and 25 reboots, and the gate never passed before a seal on two copies. The refusal that follows a seal was checked only by reading.
