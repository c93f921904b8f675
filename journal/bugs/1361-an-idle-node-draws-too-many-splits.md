# 1361. One idle node drew a half from each of five saturated shards

**Found by** a long test of the simulator, which passed at `8e248d09`. An even overload left 19 shards on 9 nodes, where 18 are allowed.

**Cause.** The policy had not changed. A shard within one node's share splits only onto a node that leads nothing, but urgent splits do not wait for each other, and a survey reserves no lead.
With 14 shards and one idle node, five leaders chose that node within a second. Three of their shards were a sixteenth of the keys each. Seeds 3 to 5 had 15, 15 and 13 shards.

[Bug 44](44-late-recovery-from-an-overload-everywhere.md) met the same rush, and stopped it at three shards for every two nodes. `50987a74` dropped that rule for the one about idle nodes, which holds only if splits take turns.

**Fix.** Both rules apply. A shard within one node's share makes no urgent split once there are three shards for every two nodes. It may still move, hand over its lead, or make a split that waits for other copies.

**What is left.** This narrows the race, and proves no bound: just under that count, many small shards could still split at once. That would take a node that reserves a lead for one giver.

**Tests.** `a_cluster_that_was_overloaded_everywhere_recovers_within_ten_seconds` is unchanged, and failed without the fix. A unit test in `split.rs` has the rule's edges.
