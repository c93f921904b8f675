# 91. A split was sealed on to two copies, after their third node had passed for ready

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** While a split was copying, one of its three nodes came back on a new disk. The guides' gate, `/readyz` and `pennyrail status`, passed within 0.4 s, and the split was then sealed.
The operator went on to the next node, as the guide says, and the new shard was lost for good (D25, B18). With reboots in place of new disks it waited for that node. It showed in 4 runs of 4.

**Cause.** No route names a new group, so the gate cannot see that it is short of a copy. Nor is it repaired before its activation, and its giver did not know.

**Fix.** A new group's leader refuses any parcel from before the seal once a voter's node has said that it will not follow. The giver then aborts, and keeps its three copies.
A node that is still down at the seal needs no such rule, since a route names it by the time that it is back.

**Test.** `a_split_is_not_sealed_once_one_of_its_nodes_has_come_back_without_its_replica`, in `crates/pennyrail/tests/processes/isolation.rs`. The first case now loses nothing, in both of its forms.

**Cost.** Such a split must begin again, where its new shard used to be repaired afterwards. There is no new message. The new group needs about a tenth of a second to notice, so a seal can still come that long after the node's return.
