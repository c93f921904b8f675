# 62. `drain` called a node empty that held a shard

**Found by** a developer who searched for more bugs.

**How it showed.** After every node had stopped, the three of one shard stayed away. `pennyrail drain` of such a node said at once that it "is empty, and may be stopped".
The guide's next step deletes the node's folder, which then held one of the only copies of that shard.

**Cause.** A silent node's replicas are counted from the routes, and no running node had a route to that shard. [Bug 26](26-no-route-to-a-shard-without-a-leader.md) had closed this for `remove` alone,
which the guide runs after the deletion.

**Fix.** A `Node` says whether it may hold more than was counted, and `drain` then fails, and says to keep the folder. It also counts only after the order has been confirmed, where it used to begin with the count from before.

**Test.** `an_absent_node_of_a_lost_shard_is_not_called_empty` in `crates/pennyrail/tests/processes/isolation.rs`, which fails without the fix.

**What was tried to break it.** A member that had been replaced while it was away gave the only route to the lost shard, with its old roster, and its replacement was then called empty.
So a route that has no leader now shows nobody to be empty, for `drain`, `remove` and status. The test is `after_every_node_has_restarted_a_former_members_roster_disowns_nobody`, which fails without that.
A route with a leader can be old too. A node that was cut off during a repair, and outlived the shard's nodes, called the new voter empty, and its status said that no shard counted on it.
A silent node is now empty only if every shard's leader has just confirmed its route, and status wants a majority of each roster up. `drain` waits 3 s for that, so an election does not fail it.
The test is `a_roster_that_has_since_changed_shows_no_silent_node_to_be_empty`, in `revocation.rs`, which fails without that. `remove` deletes no folder, and asks no leader.
A dead node was still drained and removed after a power cut and `trust`, and among nodes of the last release.
A sealed split was another way, and is [bug 68](68-a-sealed-receivers-nodes-are-disowned.md).

**Cost.** While some shard's nodes are not known, or it has had no leader since every node restarted, no silent node can be removed. None is called empty while any shard lacks a leader. The library's `Node` has a new field.
