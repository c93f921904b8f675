# 13. Confirmed orders were lost

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| Two changes of different fields of the policy both got 200, and one was undone, which could switch backups off. | Each read the whole policy from any node, and wrote the whole of it back. | `Op::EditPolicy` names fields, and only the first key's leader applies it. | `policy::changes_that_overlap_all_take_effect`, and `edits_of_the_policy_that_overlap_all_take_effect` in `crates/sim/tests/upkeep.rs` |
| A change that had timed out was confirmed when it was repeated, though it was on one disk. | A change that the node had already was not sent. | It is always sent. | `policy::the_repeat_of_a_change_is_not_confirmed_on_one_disk` |
| A drain was confirmed, and dropped. | A stale node numbered it below the keeper's record, and the keeper said "done". | A keeper tells of its later record, and the order is tried again above that. | `a_drain_that_a_stale_node_confirms_takes_effect` in `upkeep.rs`. The script `nodes/drain-at-a-stale-node` first showed it, but depends on a narrow race, and now passes without the fix |
| An upgrade succeeded though a node had just said that it lacked the format. | The command used only the highest format that it was told, and the leader had an old record. | The command refuses. | `upgrades::an_upgrade_is_refused_while_a_node_that_is_cut_off_says_that_it_has_gone_back` |

Behind the first and the third was one cause: an order was kept by any one voter of a random shard, so two orders need not meet anywhere. Now a majority of the first key's shard keeps each.
`crates/node/src/node/orders.rs` has the rules. Putting orders in that shard's log would have been simpler to argue, but would have changed snapshots, handoffs and backups.

**What it cost.** A drain, release, removal or change of policy waits while the first key's shard has no majority. A change of policy takes two rounds of syncs, and a new operation of format 3.

**What is left.** In a cluster that still writes format 2, changes of policy that overlap can undo each other as before, since its older nodes know no other way. Callers of the last release's library still write the whole policy: see `known_bug_13_...` in `upkeep.rs`.
A new voter learns earlier orders only by gossip, so two orders could miss each other if most voters were replaced between them and no gossip reached the newcomers.
