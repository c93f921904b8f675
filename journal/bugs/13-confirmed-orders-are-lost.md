# 13. Confirmed orders were lost

**Found by** the review of `c61c1d0`.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| Two changes of different fields of the policy both got 200, and one was undone, which could switch backups off. | Each read the whole policy from any node, and wrote the whole of it back. | `Op::EditPolicy` names fields, and only the first key's leader applies it. | `policy::changes_that_overlap_all_take_effect`, and `edits_of_the_policy_that_overlap_all_take_effect` in `crates/sim/tests/upkeep.rs` |
| A change that had timed out was confirmed when it was repeated, though it was on one disk. | A change that the node had already was not sent. | It is always sent. | `policy::the_repeat_of_a_change_is_not_confirmed_on_one_disk` |
| A drain was confirmed, and dropped. | A stale node numbered it below the keeper's record, and the keeper said "done". | A keeper tells of its later record, and the order is tried again above that. | `a_drain_that_a_stale_node_confirms_takes_effect` in `upkeep.rs`. The script `nodes/drain-at-a-stale-node` first showed it, but depends on a narrow race, and now passes without the fix |
| An upgrade succeeded though a node had just said that it lacked the format. | The command used only the highest format that it was told, and the leader had an old record. | The command refuses. | `upgrades::an_upgrade_is_refused_while_a_node_that_is_cut_off_says_that_it_has_gone_back` |

Behind the first and the third was one cause: an order was kept by any one voter of a random shard, so two orders need not meet anywhere. Now a majority of the first key's shard keeps each.
`crates/node/src/membership/orders.rs` has the rules. Putting orders in that shard's log would have been simpler to argue, but would have changed snapshots, handoffs and backups.

**What it cost.** A drain, release, removal or change of policy waits while the first key's shard has no majority. A change of policy takes two rounds of syncs, and a new operation of format 3.

**Writes of the whole policy.** The last release's library reads the policy and writes all of it back, and its request has no version. So a node remembers the policy that it last showed to each connection, and what that one has written since.
The leader refuses the write if the policy is by then anything else: `of_two_clients_that_write_the_whole_policy_from_one_reading_one_is_refused`. It costs an operation of format 3, and a caller that has once read a status may be refused and have to read it again. A write that another change overtakes just after it was made is refused too, though it may have taken effect.
Before the upgrade the library sends edits as soon as every node has this release, and only the leader takes them: `policy::changes_that_overlap_all_take_effect_before_the_upgrade_is_ordered`.

**The policy that was read travels with the write.** A connection is the wrong thing to remember by: tasks share one, and a client reads at one node and writes at another. So a `Policy` that this release's library has read
carries a digest of itself, its `basis`, which `Policy { min_nodes: 3, ..read }` keeps. `set_policy` sends that to the leader, which refuses the write if the policy is anything but the basis or the write itself. A program gains this by being rebuilt.
It is a digest and not a version because a status has no room for one. A late copy of a write can find the same values again, and is kept out by [the order's own version](96-an-order-that-timed-out-undoes-a-later-one.md). The HTTP API and the command line name fields, and `pennyrail up` now does too.
A node no longer counts a connection's edits among what it knows, and keeps the rest of that memory for the last release alone.
The tests are `of_two_writes_of_the_whole_policy_through_one_client_one_is_refused`, in `upkeep.rs` through a failover and in `policy.rs` on real processes. Both fail if the basis is left out.
It costs a status before each write, and a caller must read again before it changes its own change.

**A change of leader before the upgrade.** Keepers could not turn a deposed leader away, since in format 2 any node may bring them a whole policy. An editor's requests now have a tagged id, which the last release ignores, and keepers
take those by the rules of format 3: `the_late_edit_of_a_deposed_leader_neither_undoes_nor_is_undone_before_the_upgrade` fails without that. So such an edit also waits for keepers that are vouched for.

**What that left** needed the last release, and no change of this one can close it.

- Its library's write has no basis. When two tasks share a connection, a node sees a read, a write, perhaps more reads, and another write. One caller that reads and then replaces its own change sends the very same bytes, and promise 27 says that it keeps working.
  Likewise a write on a connection that has read nothing is the same as that of a caller who means to set the whole policy. Only refusing all of that library's writes would close it.
- Until the upgrade, one of its nodes confirms any write by itself and one other disk. A node of this release takes that library's write too, since it may not pass it on in a form that the leader might not read.

A new voter learns earlier orders only by gossip, so two orders could miss each other if most voters were replaced between them and no gossip reached the newcomers.

**What was tried to break it.** A second reader found two more ways to lose a confirmed order. Both tests are in `upkeep.rs`, and failed before their fixes.

- A node that had missed an order, and came back with a new label or release, published a record with the same version or a higher one, and its old intent. Now a change of intent raises the version to the next multiple of 65,536,
  and other changes add one: `a_node_that_returns_changed_does_not_undo_an_order_that_it_never_heard`. Nodes of the last release still add one for both.
- A voter that had been wiped still counted as a keeper, so two majorities could meet at a node that had forgotten the first order. From format 3 it counts only with a replica that is vouched for:
  `a_voter_that_has_lost_its_disk_vouches_for_no_order`. So after a power cut, orders wait until the first shard's replicas are vouched for.

A third reader found that a client's own edit made its next write of the whole policy a conflict. A node then counted that edit among what the connection knew, which let one task undo another's edit. The basis has replaced that.
Both releases' commands changed the policy at each of three nodes: with one node new, with all, with one gone back, and after the upgrade.

Replacing most voters between two orders was only reasoned about: the newcomers would have to take a whole replica from nodes that have the order, and none of their gossip. No guide asks for an order while the first shard has no majority.

`edits_of_the_policy_that_overlap_all_take_effect` failed when edits wrote a stale policy, but still passed without the first round, the term in the version, or the keepers' check of their leader. Those rules are sound, and now have tests
that fail without each: `a_new_leader_that_missed_an_edit_does_not_undo_it` and `the_late_edit_of_a_deposed_leader_neither_undoes_nor_is_undone`.

On real processes, three tasks counted fields up with `set_policy` through one client while leaders were killed, paused and cut off, before and after the upgrade, and none of about 3,000 confirmed writes was lost; nor was any in 300 rounds of overlapping changes by both releases' commands and HTTP.
But an attempt that a cut link had held up undid a later confirmed change, in 4 tries of 4 for an edit, and in 3 of 3 for a whole policy that had come back to its basis.
Neither showed again with [bug 96's fix](96-an-order-that-timed-out-undoes-a-later-one.md).

## The end of the class

Writes that name no version are refused, and the memory of what each connection had read is deleted: `late_orders::a_binary_order_without_a_version_is_refused`.

The new voter was a real hole. Under a fault that drops gossip of orders, the simulator lost a confirmed edit after one repair, and after a power cut that put one folder back.
Two more showed beside it: a node that had lost its replica counted as a keeper, and a backup took the policy of whichever node gathered it.
[Orders travel with votes and rosters](../decisions/orders.md). The tests are in `crates/sim/tests/suite/succession.rs`.
