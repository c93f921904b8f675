# 96. An order that had timed out undid one that was confirmed after it

**Found by** a tester of the fixes to drains.

**How it showed.** Two drained nodes were to serve again. The order went to a node that was cut off, and got 503. The operator then drained both again, and was told that they were empty. When the cut healed neither was drained any more,
a split put a shard on them, and deleting their folders as the guide says destroyed 28 of 60 accounts (D21, B18).

**The causes.** A node adopted an order before any keeper had it, and an order that repeated the present intent took no new version, so it lost to the unconfirmed one. Two more ways showed in the simulator.
A request that was held up on its way was taken as new when it arrived, and that undid changes of policy too. And a node that had agreed to its release while it was cut off wrote that over a later drain.

**The fix** is in `crates/node/src/node/orders.rs` and `crates/node/src/cluster/nodes.rs`.

- A drain, its undoing and a removal are made as an edit of the policy is: by the first shard's leader, after a first round at the keepers, with a version that begins with its term. Even a repeat takes a new version.
  So a later order is made by a leader that has the unconfirmed one, or by one of a later term.
- The request names the version of the record or of the policy that its caller last heard of, and any other is answered with the present one. A call that is still open then tries again. A late copy of one that has ended has nobody to do so.
- An order leaves out one step of versions, which a release may have taken, and a node's release never replaces a drain.

**The tests** are in `crates/sim/tests/upkeep.rs`: `an_order_about_a_node_that_timed_out_does_not_undo_a_later_one` and `an_edit_of_the_policy_that_timed_out_does_not_undo_a_later_one`, which hold up the client, the leader or another node at each moment of the order,
`a_release_that_timed_out_does_not_undo_a_later_drain`, and `a_late_undoing_of_a_drain_is_refused_before_the_upgrade`. Each fails without the fix.

**What it cost.** Each such order takes one more round trip, and more if others overtake it. An undoing or a removal takes two rounds of syncs, and needs the first shard's leader. Two operations of format 3 have one more field.

**What is left** needs the last release: `known_bug_96_a_late_undoing_of_a_drain_is_refused_among_nodes_of_the_last_release`. Its requests name no version, so a late one has the very bytes of a new one, and its nodes take no request that does.
Until the upgrade, keepers cannot tell a deposed leader's record from one that another node made for such a caller, so they turn none away. A later leader's order still has the higher version.
