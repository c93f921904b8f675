# 190. Background work filled the disk

**Fixed.** It stopped nodes, and lost nothing.

**How it showed.** `festival.toml` carried its million transfers a second. In the quiet half minute after it, the 49 GB disk that its twelve nodes shared filled up, and eleven of them stopped.

**Cause.** Nothing tied a node's files to the room that it had, and five things made them large. [Heavy handoffs](../decisions/heavy-handoffs.md) has the measurements.

- Each shard remembered its own 32nd of the node's memory, so every round of splits doubled the snapshots, and the log's limit with them.
- Handoffs put all of those records through the receiver's log.
- A checkpoint was paced by the shard that it was copying, while the log grew by all of the node's replicas and parcels.
- Deleted files were freed over half a minute.
- Eight merges [stayed under way](191-merges-after-a-peak-never-ended.md), each with a second copy of its giver.

**Fix.** Each of those is bounded, and a node with little room saves it: see [room on the disk](../../docs/internals/storage.md#room-on-the-disk).
A log that has no room still stops its node. Nodes that share a disk each count all of its room as their own, so they may give way too late.

**Tests.** `crates/sim/tests/suite/small_disks.rs`, and `a_disk_that_is_nearly_full_keeps_no_segments_for_later`.
