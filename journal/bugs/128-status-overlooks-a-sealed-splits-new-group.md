# 128. Status never asked for `trust`, or for the old folders, on behalf of a sealed split's new group

**Found by** a tester of the core, on real processes.

**How it showed.** A split was sealed. Then the power failed and one of the new group's machines stayed away, or two of them started without their volumes. Half of the keys stayed down, and status said "This mends by itself" (D24).
An earlier tester of [bug 122](122-a-sealed-splits-new-group-is-not-repaired.md) had also seen status speak of the former members of a new group that had moved and was wholly down.

**Cause.** No route names a new group, so status judged the sealed half by its giver's voters alone. Its one warning about the new group did not ask whether that had a leader.
It also went by the roster of every replica that answered, though a replaced one stays on its node until the split ends.

**The fix** is in `crates/monitor`. A survey finds each new group's latest roster. If the split is sealed and the group has no leader, it asks the giver's nodes too, whose leader has been told of any move.
The sealed half is then judged by that roster as any shard is, and gets `no_majority`, `disks_lost` or `needs_trust`. "This mends by itself" needs a leader.
A giver's new leader knows only the first members, so those three findings also name the other silent nodes to which the group may have moved.

**The tests** are `status_asks_for_trust_in_a_sealed_splits_new_group` and `status_asks_for_the_folders_of_a_sealed_splits_new_group`, in `crates/pennyrail/tests/processes/isolation.rs`.
The group that has moved is only staged, as a survey: `the_present_members_of_a_splits_new_group_are_asked_for_though_only_a_former_one_answers`, in `crates/monitor/tests/surveys.rs`.

**What it cost.** The request `FirstRoster` of format 3 is now `ReceiverRoster`, since a leader answers it with the latest roster. A survey sends it to each of the giver's nodes while a sealed split's new group has no leader.
If no replica of the group answers and all of the giver's nodes have the last release, status still says only that the split is stuck.

**What was tried to break it.** A tester of the operator's tools had found the bug separately. Another tester reran that case, both first cases and six variants, and status was right in each.
During 327 splits and merges, 702 calls of status gave no false critical finding. That tester also found the gap below.

## Copies from before the split

**How it showed.** Two nodes of a sealed split's new group rebooted on copies of their folders from before the split. Status gave only `handoff_stuck`, and said to bring back nodes that were all up (D24).

**Cause.** Such a node has the right disk and lacks the replica. `Survey::find_forgotten` looked for those only among the voters that a route names.

**The fix.** It also looks among those of each sealed split's new group. A node may give its status just before the group is made, and the giver its own just after the seal. So a node that lacks a replica is asked once more.
Both of the tester's cases now give `no_majority`, and name the two nodes. During 325 splits and merges, 671 calls of status gave no finding but `no_leader`, twice, as earlier builds did.

**The test** is `status_names_the_nodes_of_a_sealed_splits_new_group_that_are_on_copies_from_before_it`, in `crates/pennyrail/tests/processes/isolation.rs`. The second question has no test of its own.

**What it cost.** One more status from each node that lacks its replica of a shard with no leader, and its routes if that shard is a split's new group.
