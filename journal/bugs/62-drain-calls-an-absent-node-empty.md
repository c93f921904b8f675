# 62. `drain` called a node empty that held a shard

**How it showed.** After every node had stopped, the three of one shard stayed away. `pennyrail drain` of such a node said at once that it "is empty, and may be stopped".
The guide's next step deletes the node's folder, which then held one of the only copies of that shard.

**Cause.** A silent node's replicas are counted from the routes, and no running node had a route to that shard. [Bug 26](26-no-route-to-a-shard-without-a-leader.md) had closed this for `remove` alone,
which the guide runs after the deletion.

**Fix.** A `Node` says whether it may hold more than was counted, and `drain` then fails, and says to keep the folder. It also counts only after the order has been confirmed, where it used to begin with the count from before.

**Test.** `an_absent_node_of_a_lost_shard_is_not_called_empty` in `crates/pennyrail/tests/processes/isolation.rs`, which fails without the fix.

**Cost.** While some shard's nodes are not known, no silent node is called empty. The library's `Node` has a new field.
