# 134. A restore gave a few nodes more accounts than their memory holds

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** 8 million accounts in 32 shards ran on 24 nodes of `--memory 128MiB`, with a million on each. They were restored onto the same nodes, with 8 GiB for the first.
Single nodes were given 2.5 to 4 million, where 1.4 is the limit (D29), while others were idle. A watcher that killed any node above its `--memory` did so 6, 4 and 8 times in three restores.
Each passed its audit in the end, and no answer was wrong.

**Causes.**

- The first node leads every restored group, and all of them survey at once and prefer the same spare. A spare's answer counts a learner's accounts only once its snapshot has arrived, so each group found room there.
- A repair takes a node without the memory if no other answers, and after a restore the first node to join is for a while the only one.

## The fix: the receiver reserves

Only the receiver sees every copy, so it decides (`crates/node/src/replica/set/reservations.rs`). An invitation carries the shard's size, and a node refuses one that would take it over its limit. It also weighs a copy as it arrives,
which covers format 3, a restart of the receiver and a shard that grows. A repair that finds no room waits.

A plain limit would never let a full node get its replicas back after a reboot, since each new one lies beside the old. So such a pair counts once, and beyond the limit those copies run one at a time.

**A wrong guess.** A new test saw 1,304 accounts at a limit of 800, so each copy was also made to wait until the last one's older twin had gone. That changed nothing, and was taken out:
the node had started with most of that excess. The test counts from what it starts with.

**Cost.** A shard stays short of a voter until some node has room. A restored shard does not serve until then.

**Handoffs.** An operator's merge was checked by nobody, and took a node with a limit of 500 to 800. So a receiver takes no parcel before the seal while one of its voters' nodes is full, unless that node holds the giver too.
The giver then aborts. That goes by the rooms that nodes tell each other anyway, so it covers splits in format 3, and merges that run at once. The parcels that are under way still arrive.

**A shard is held twice** during a replacement on the same node, or a laggard's snapshot, since the old replica may be needed until the copy is whole. The limit leaves room for that. By calculation a full node's accounts take two thirds of its memory,
and a shard of the largest size that is left unsplit takes an eighth. A replacement that stalls after its copy keeps both replicas.

**Tests.** `crates/sim/tests/suite/reservations.rs` and `restores.rs`. The planted bug is `full-node-takes-a-replica`. The tester's case has not been run again on real processes.

## The first fix, which that replaced

It is in `023d86b1`.

- A repair adds to each answer the accounts of the learners that are on their way to that node. It knows of its own node's from the moment when they are chosen,
  and of others from the routes. Their sizes are estimated from its own shard's, since keys are hashed. This holds for every repair.
- If no node has the memory, a repair keeps to its preferred node only up to that node's limit on accounts, and then takes the one that is left least beyond its own. It never waits.
- A group that has never had all its voters, and has had to take a node without the memory, goes on surveying until that copy ends. The copy gives way to a node that has the memory.
  A group that has lost a voter keeps its copy, since a fresh start would leave it exposed for longer.

**Tests.** The first two are in `crates/sim/tests/suite/restores.rs`, where a node's limit is 853 accounts.

| test | without the fix |
| --- | --- |
| `shards_that_are_restored_together_do_not_all_find_room_on_one_spare` | If learners are not counted, a node holds over 1,400. |
| `copies_that_the_first_node_to_join_cannot_hold_give_way_to_later_nodes` | If no copy gives way, a node holds all 3,201. |
| `a_repair_that_fits_nowhere_keeps_to_its_spare_only_up_to_that_nodes_limit`, in `crates/placement` | It tests a new function. |

The tester's case was run again, on a development build. In all seven restores no node but the first was seen to vote for more than a million accounts.

| nodes started | kills in each restore |
| --- | --- |
| together | 0, 0 |
| a second apart, the first machine first | 2, 0 |
| the first machine last | 0, 0, 0 |

No test shows the counting after an ordinary node's loss.

**Cost.** No format changes. A copy that gives way begins again. Where the preferred spare is full, the groups of a copyset go to several nodes, which then have more partners.
A learner counts twice between the arrival of its snapshot and its promotion, and a shard with far more than its share of holds overestimates the others' learners. Either may pass over a node that had room.

### What it left open

- A node that is the only one to have joined is sent every shard, and those copies give way only as fast as nodes with room join. That caused the two kills above. To prevent it a group would have to wait for a node
  that may never come, while it has one copy and does not serve.
- A learner that is promoted while another shard's survey is under way can be counted by neither. A tester saw a node a shard or two over its limit in 2 of 48 restores, and in 2 of 16 on saturated cores, and `open` was then refused.
  To count the learners that were known when the survey began has not been tried. It has no test of its own.
- Leaders on different nodes that choose before they hear each other's routes can each fill the same spare. That is from reading. A spare as large as the lost node has room for all that the lost one held.

**What was tried to break it.** That tester's 88 small restores, some with kills, all had the right balances, and four of the first case killed no node. In 20 ordinary losses of one or two nodes none went over its limit. Repairs under a load of payments were not tried.
