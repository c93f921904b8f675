# 132. `/readyz` went by the first members of a split's new group, after that had been repaired

**Found by** a tester of the core, on real processes. The fix of bug 122 had caused it.

**How it showed.** A split stayed sealed for over 10 s, and its new group replaced a voter. The replacement came back on an empty disk while the other voters were silent, and passed `/readyz` (D25).
And a first member that had rebooted, and been replaced on its own node, failed `/readyz` until the split ended.

**Cause.** The giver named only the first members, and was not asked at all if a replaced replica answered. And a node found its seats once, and kept them until the split's end.

**The fix** is in `crates/monitor/src/readiness.rs`. The giver is asked unless the new group's leader has answered, and since [bug 128](128-status-overlooks-a-sealed-splits-new-group.md) its leader gives the latest roster.
A node keeps each group's latest roster, and surveys again while it lacks a voter of one. Only a later roster ends a seat, so no silence makes a node ready.

The first case still failed with that alone. It silences the group within 100 ms of its repair, and a group told its giver only every 200 ms. A replica now tells of a new roster on its next tick. That part has no test of its own.

**The tests** are `a_replacement_in_a_splits_new_group_is_not_ready_without_its_disk` and `a_node_is_not_ready_until_a_splits_new_group_does_without_its_lost_replica`, in `crates/pennyrail/tests/processes/isolation.rs`.

**What it cost.** While it lacks such a replica and is being probed, a node asks every other for its status every 2 s, and that probe takes a second longer if one is down.
A giver's leader that was elected after the group fell silent knows only the first members, which is the open part of bug 91. So does one whose group fell silent within a tick of its repair.
