# 90. Two drains at once were both confirmed, though too few machines remained

**Found by** a tester of the operator's tools.

**How it showed.** On four nodes with three replicas, and with no fault, two nodes were each asked to drain at the same moment, and both got 202 (D20). One then stayed `draining` for ever, and the cluster had no spare. No data was lost.

**Cause.** The node that was asked counted the machines once, by its own records. A keeper told only of later records of the same node, so orders about different nodes never met.

**The fix** is in `crates/node/src/membership/orders.rs`. A drain takes two rounds at the keepers, who tell of every node's record in each. The machines are counted after the first, before anything is changed, and again after the second.
Any two majorities meet, so of two drains one at least sees the other. A drain goes to the first shard's leader ([bug 96](96-an-order-that-timed-out-undoes-a-later-one.md)), so the later one is refused at the first count, and has no effect.

A drain that fails only the second count is refused with the words that it has begun and cannot finish. That takes a change of leader between the two drains, or a node or caller of the last release. To take it back lost on paper: a slow attempt
could then undo the drain that its own retry had had confirmed, which is bug 13.

**The tests** are `of_two_drains_that_together_leave_too_few_machines_one_is_refused` and `before_the_upgrade_two_such_drains_are_not_both_confirmed`, in `crates/sim/tests/upkeep.rs`. Both fail without the fix.

**What it cost.** A drain takes two rounds of syncs, in each of which every keeper sends all the nodes' records. Format 3 has one more operation, and a drain then needs the first shard's leader.
A drain that cannot reach the keepers no longer begins, and one that would be refused is "unknown" then. The repeat of a drain is refused while too few machines remain.

**What it does not cover.** A node of the last release still counts once.

**A release that crossed a drain** was judged only by the node that agreed to it, so both were confirmed, and the drain waited until that node was started again. From format 3 on the first shard's leader counts for releases too:
[bug 96](96-an-order-that-timed-out-undoes-a-later-one.md#a-drain-undoes-a-later-release) has the fix and its cost. The tests are `a_release_that_crosses_a_drain_does_not_stall_it` and
`a_release_that_is_held_up_stalls_no_drain_that_is_confirmed_meanwhile`, in `crates/sim/tests/upkeep.rs`.
A release that only a deposed leader had accepted could still be confirmed by a repeat while its node was away, since its record looks like that of a confirmed one.
So a drain gives its leader's version to the spares that it cannot do without, which outbids such a record: `a_deposed_leaders_release_stalls_no_drain_though_it_is_repeated_while_its_node_is_cut_off`.
An order about such a spare may get one 409 for that. A third round for every release was weighed, and not built: all its rounds must fit in a second.
To refuse every repeat while too few machines remain was tried, and was worse: a scheduler then never started the node, which `/v1/fleet` asks it to do.

**What was tried to break it.** On real processes with no fault, drains, undoings, releases and removals by the commands of both releases succeeded in a mixed cluster, in format 2, after going back and in format 3, as did 30 drains of one node at once.
Beside `examples/scheduler.py`, 141 attempts to drain crossed 36 releases under splits, merges and payments: no member was stopped, every node came back, and no balance was wrong. Of two drains that together left too few machines, exactly one was refused in each of 25 tries.

**On real processes** another tester released, removed and restarted nodes with 1, 2, 3 and 5 replicas, and ran the example scheduler through a rolling upgrade, in which it made 45 stops and stopped no member. No release was aimed at a drain.
