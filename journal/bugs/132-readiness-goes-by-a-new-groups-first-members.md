# 132. `/readyz` went by the first members of a split's new group, after that had been repaired

**Found by** a tester of the core, on real processes. The fix of bug 122 had caused it.

**How it showed.** A split stayed sealed for over 10 s, and its new group replaced a voter. The replacement came back on an empty disk while the other voters were silent, and passed `/readyz` (D25).
And a first member that had rebooted, and been replaced on its own node, failed `/readyz` until the split ended.

**Cause.** The giver named only the first members, and was not asked at all if a replaced replica answered. And a node found its seats once, and kept them until the split's end.

**The fix** is in `crates/monitor/src/readiness.rs`. The giver is asked unless the new group's leader has answered, and since [bug 128](128-status-overlooks-a-sealed-splits-new-group.md) its leader gives the latest roster.
A node keeps each group's latest roster, and surveys again while it lacks a voter of one. Only a later roster ends a seat, so no silence makes a node ready.

The first case still failed with that alone. It silences the group within 100 ms of its repair, and a group told its giver only every 200 ms. A replica now tells of a new roster on its next tick. The simulator's script `hard-cases/receiver-tells-of-each-new-roster-at-once` tests that.

**The tests** are `a_replacement_in_a_splits_new_group_is_not_ready_without_its_disk` and `a_node_is_not_ready_until_a_splits_new_group_does_without_its_lost_replica`, in `crates/pennyrail/tests/processes/isolation.rs`.

**What it cost.** While it lacks such a replica and is being probed, a node asks every other for its status every 2 s, and that probe takes a second longer if one is down.
A giver's leader that was elected after the group fell silent knows only the first members, which is the open part of bug 91. So does one whose group fell silent within a tick of its repair.

**What was tried to break it.** Another tester reran both first cases, and tried an aborted split. Of 1,390 probes during splits and merges one got a 503, which passed. That tester also found the gap below.

## A new group with no majority

**How it showed.** Two nodes of a sealed split's new group were killed. Its half took no payments, and the third node passed `/readyz` (D25). It had done so before this bug's fix too.

**Cause.** A node asked only the leaders that routes name. Of a new group it asked only whether its own replica was there and vouched for.

**The fix.** A node that votes in such a group asks the giver's voters whether the split is sealed. Unless their leader says that it is not, the node is judged by the group's leader, as in any shard.
A replica that has been replaced does not know it. So before a node fails, it looks for a later roster with a survey, at most every 2 s.
In three runs on real processes a replaced member passed every probe: after a pause, and after a pause or a restart with all of the present members down.
During 325 splits and merges, on a new and a mixed cluster, nodes with the fix passed all 1,448 probes.

| option | why not |
| --- | --- |
| Judge every replica that has no marker by its leader | Each split would fail its nodes until its first election, and an aborted one until its replicas were deleted. |
| Go by the replica's own roster | A replaced member stays on its node, with its old roster, until the split ends. |

**The test** is `the_last_node_of_a_sealed_splits_new_group_is_not_ready_until_that_has_a_majority`, in the same file.

**What it cost.** While a node votes in a split's new group, a probe asks the giver's voters for their status, and from the seal on the group's too. It waits 0.7 s for each group of which no leader answers, and then perhaps for a survey.
Before the seal a node stays ready though its new group has no majority, since the giver still has the keys. A replaced member fails if its group is silent and no node that answers knows of the repair.

A third tester tried the mends of this bug and of bug 128. Their cases passed. Among splits and merges, 3 of 3,428 probes got 503, which is no more often than before them.
