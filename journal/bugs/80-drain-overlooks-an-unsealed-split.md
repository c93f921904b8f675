# 80. `drain` called nodes empty that a split had chosen

**Found by** a tester of the operator's tools and a tester of the fixes of [bugs 62](62-drain-calls-an-absent-node-empty.md) and [68](68-a-sealed-receivers-nodes-are-disowned.md), each on real processes.

**How it showed.** A split chose three idle nodes. Two of them were drained, and each "is empty, and may be stopped". The split then ended on them. With their folders deleted, as the guide says, the new shard was lost for good (D20, B18).
It took a pause of 2 s at those nodes during the copy, or of 0.5 s at the giver's followers before it. It showed in 10 runs of 10.

**Cause.** No route names a receiver's nodes before its activation. Bug 68's fix saw a split only from its seal, and believed any node that answered. A split also went on though its nodes had been drained.

**Fix.** One rule, in `crates/client/src/nodes.rs`, for this and [bug 81](81-drain-believes-a-node-without-its-volume.md): a node is empty only on the word of every shard's leader. Each must have heard of the drain, and must then confirm its route.
A leader that has heard of it chooses that node no more, and aborts an unsealed split that has chosen it. A seal may be in the log already, so a silent node is empty only while no shard is splitting.

**Tests.** `a_silent_node_is_not_called_empty_while_a_split_that_has_chosen_it_goes_on`, in `crates/pennyrail/tests/processes/isolation.rs`, and the script `many-seeds/drain-aborts-a-split`. Both testers' cases now lose nothing.

**The first fix fell short.** A second tester found four more ways, on real processes.

| how | what mends it | the test |
| --- | --- | --- |
| The entry that adds a move's learner was held up, so no status showed it. That node was called empty, was then promoted, and the sound copy was deleted. | A leader gives up a learner whose node has been drained, as it does a split. | The script `nodes/drain-gives-up-a-learner` |
| A leader of the last release went on with its split. | A node that knows of its drain takes no new replica, and is asked whether it knows. | `a_member_that_knows_of_its_drain_takes_no_replica` |
| The command read the node's record from the very leader that had not heard of the drain, and so asked nobody. The answer to the order itself also said `idle`. | Neither counts as empty. | `a_node_is_not_called_empty_while_a_leader_has_not_heard_of_its_drain` |
| `remove` forgot silent nodes that a split was copying to, and status said that no shard counted on them. | A removal aborts such a split too. Status does not say so while any shard is splitting. | `a_split_is_not_sealed_on_to_a_node_that_has_been_removed` |

**Cost.** A drain can abort a split. `drain` waits up to 10 s for the leaders' word, where it waited 3. While a drained node holds nothing, listing the nodes asks every leader for its records and its status.

**What was tried to break it.** The four cases above, which all hold now. Before they were mended, 67 drains under load all ended, among 2,857 splits and about as many merges, half of them beside nodes of the last release, and no balance was wrong.

On real processes, a later build still held in all four cases, each run once, and no balance was wrong after 88 drains among splits, merges and releases.
