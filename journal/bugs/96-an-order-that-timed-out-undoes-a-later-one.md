# 96. An order that had timed out undid one that was confirmed after it

**Found by** a tester of the fixes to drains.

**How it showed.** Two drained nodes were to serve again. The order went to a node that was cut off, and got 503. The operator then drained both again, and was told that they were empty. When the cut healed neither was drained any more,
a split put a shard on them, and deleting their folders as the guide says destroyed 28 of 60 accounts (D21, B18).

**The causes.** A node adopted an order before any keeper had it, and an order that repeated the present intent took no new version, so it lost to the unconfirmed one. Two more ways showed in the simulator.
A request that was held up on its way was taken as new when it arrived, and that undid changes of policy too. And a node that had agreed to its release while it was cut off wrote that over a later drain.

**The fix** is in `crates/node/src/membership/orders.rs` and `crates/node/src/cluster/nodes.rs`.

- A drain, its undoing and a removal are made as an edit of the policy is: by the first shard's leader, after a first round at the keepers, with a version that begins with its term. Even a repeat takes a new version.
  So a later order is made by a leader that has the unconfirmed one, or by one of a later term.
- The request names the version of the record or of the policy that its caller last heard of, and any other is answered with the present one. A call that is still open then tries again. A late copy of one that has ended has nobody to do so.
- An order leaves out one step of versions, which a release may have taken, and a node's release never replaces a drain.

**The tests** are in `crates/sim/tests/upkeep.rs`: `an_order_about_a_node_that_timed_out_does_not_undo_a_later_one` and `an_edit_of_the_policy_that_timed_out_does_not_undo_a_later_one`, which hold up the client, the leader or another node at each moment of the order,
`a_release_that_timed_out_does_not_undo_a_later_drain`, and `a_late_undoing_of_a_drain_is_refused_before_the_upgrade`. Each fails without the fix.

**What it cost.** Each such order takes one more round trip, and more if others overtake it. An undoing or a removal takes two rounds of syncs, and needs the first shard's leader. Two operations of format 3 have one more field.

**What that left** had three parts, of which two have sections below. The first needs the last release: `known_bug_96_a_late_undoing_of_a_drain_is_refused_among_nodes_of_the_last_release`. Its requests name no version, so a late one has the very bytes of a new one, and its nodes take no request that does.
Until the upgrade, keepers cannot tell a deposed leader's record from one that another node made for such a caller, so they turn none away. A later leader's order still has the higher version.

**What was tried to break it.** On real processes, about 3,700 orders met cuts, pauses, kills and hung disks in formats 2 and 3 and across the upgrade, and nine undoings were held at a deposed leader, and none undid a later order.
Two cases did: an HTTP request that a paused node first read after its caller had given up undid a confirmed drain or change of policy in 10 runs of 10, which can lose a shard as above, and a drain that only a deposed leader had undid a later release in 3 of 3.

## Over HTTP

**Found by** a tester of this fix, on real processes.

**How it showed.** Two undoings of drains were sent to a paused node, and their caller timed out and hung up. Both drains were confirmed again at another node. The first node woke and carried out the undoings, 5 times of 5.
A split then put a shard on those nodes, and deleting their folders destroyed 9 of 20 accounts. A late change of policy switched backups off in the same way.

**Cause.** An HTTP request named no version. The node learned one when it read the request, so to that node the call was new. [Bug 95](95-a-late-request-to-refill.md) has the same cause.

**What was built first.** Before it routes an order about a node or the policy, or a refill, `crates/server/src/clients/http.rs` asks the kernel about the connection. If the caller has closed it, and its last byte arrived 0.1 s ago or more, the answer is 503.
The tester's case, which has TLS, then showed 0 times of 5, for drains and for the policy. The test is `a_node_that_wakes_refuses_the_orders_of_callers_that_have_hung_up`, in `crates/pennyrail/tests/processes/late_orders.rs`. It fails without the change.

To refuse on every closed connection was weighed, and not built. A caller that half-closes after sending is served today, though no document promised it, and TCP shows it just as it shows one that has hung up. Only the wait tells them apart,
and `the_order_of_a_caller_that_half_closes_is_carried_out` keeps that so. No safety argument rests on the time: a wrong guess costs a 503, or leaves things as they were.

**What it cost.** One system call for each such request, and a 503 for a caller that half-closes at a node that is 0.1 s behind.

**What was tried to break it.** On real processes, 40 drains and undoings on open connections were carried out, half of them at a node that was paused for 0.3 s. Callers that half-closed were served 20 times of 20 by a running node, and got the 503 from the paused one 20 times of 20.

**What that left.** The order was still carried out if a proxy kept its connection open, if the network delivered it late, if the node read it within 0.1 s of the caller's last byte, or if the node stalled after it had read the request's head.

**The fix** changes the API, in `crates/http/src/versions.rs` and `crates/client/src/versions.rs`. A caller reads a version, and names it in the order's query. The node passes it on to the first shard's leader, which already
refused any other, and no longer tries again with the present one. So the order is made from that version or not at all, wherever it is held up, and no clock takes part. The dashboard and `examples/scheduler.py` name one.
The Python and TypeScript packages send no such requests.

- The node compares the version before it sends anything, so a 409 is final for that request. If the version changes after that, the node's own first attempt may have changed it, and the answer is 503.
- Versions have paths of their own. The policy's is not in a node's status, so `GET /v1/policy` would have come to need a leader. And a caller that sends back the policy that it has read would have named one unawares.
- A node's version is masked with its address. The first orders of a term give every node the same one, and a name can pass to another node.
- A dated key was weighed. It would have ordered requests by their callers' clocks.

**The tests** are `a_request_that_names_its_version_does_not_undo_a_later_one`, the same `_before_the_upgrade`, and `an_order_that_names_a_wrong_version_is_refused`, in the same file. They fail if the version is ignored.

**A second reader** found that a release's version was only compared, and not passed on. A release that then waited at a paused node undid an order to serve that had been confirmed meanwhile.
It now goes to that node with its version. `a_release_that_names_its_version_does_not_undo_an_order_that_is_confirmed_while_it_waits` fails without that.

**What it cost.** The API has three more paths and a query. An order takes one more request, and one more round trip inside the cluster. It gets 409 if another order, or a start of its node, has come between, and 503 if the node's own retry finds it made.
A release that names a version needs the first shard's leader. No format has changed.

**What that left.** A request that names no version is served as before, since callers of the last release must go on working. No node can mend that: one that was held up is, byte for byte, one that has just been sent, and that one must be
carried out. The expected failure is `known_bug_96_an_order_that_a_proxy_holds_up_does_not_undo_a_later_one`.

## A drain undoes a later release

**Found by** the same tester. **It is fixed from format 3 on.**

**How it showed.** The first shard's leader was cut off between a drain's two rounds, and the caller timed out. The same node's release was then confirmed. When the old leader returned the node was drained, 3 times of 3.
So `/v1/fleet` did not list it as released, and it did not serve when it was started (D21, D22). Nothing is lost, since the node holds nothing and takes nothing either way.

**Cause.** A release is written by the node itself, one step of versions above the record that it knows. The leader's order is two steps above, or begins with its term, so that it outbids a release that was never confirmed. It therefore outbids a later one too.

It shares that cause with [the release that crosses a drain](90-two-drains-at-once.md): a release was the only order about a node that the first shard's leader did not make.

**The fix** is in `crates/node/src/membership/release.rs`, `crates/node/src/membership/orders.rs` and `crates/node/src/cluster/nodes.rs`.

- The node first stops taking replicas, and then offers its release to that leader, naming its own record. It does not write its release itself.
- The leader has the present record kept, which brings any confirmed drain to light, counts the machines, and writes the release with a version of its term. It accepts only the very record that was named, so a release never replaces a drain.
- A refusal raises the version too, so no copy of the offer can be accepted later, and nothing that a deposed leader accepted can win. Only on that confirmed record does the node take replicas again.
  With no answer it withdraws the offer every 0.2 s, until it hears which way it went.
- A caller that cannot reach the node has its release confirmed by that leader too, who marks the version. An unmarked release is taken back when its node asks, if too few machines remain: a deposed leader may have accepted it, unseen by a later drain.

Two simpler rules were weighed, and not built. If the node only fetched a version and then wrote its own record, a drain could still come between the two. If it took replicas again after a timeout, it could hold one when its late offer was accepted.

**The tests** are in `crates/sim/tests/upkeep.rs`. `a_drain_that_timed_out_does_not_undo_a_later_release` was the expected failure. Three more hold up or cut off the node or the leader at each moment of a release:
`a_release_that_is_held_up_undoes_no_drain_of_the_same_node`, `a_release_that_is_held_up_stalls_no_drain_that_is_confirmed_meanwhile` and `a_node_whose_release_timed_out_takes_replicas_again_unless_it_is_released`.
`a_release_that_only_a_deposed_leader_accepted_stalls_no_later_drain` is for the release that is taken back.

**The first attempt had a bug.** A node searches for the cluster only if its own record has ever changed. One that lost power before it had synced its release did not, and never served again if the nodes that it knew were off by then.
`a_node_comes_back_although_every_node_that_it_knew_to_be_on_is_off`, in `crates/sim/tests/release.rs`, showed that. The node now syncs a changed record before it makes its offer:
`a_node_that_lost_power_during_its_release_comes_back_although_the_nodes_that_it_knew_are_off`. The random runs below were made before that change and the next.

A second reader found that the request itself still named no version, so one that was held up released a node after a later order to serve had been confirmed. It now learns and names a version as other orders do, at the price of one round trip:
`a_late_request_to_release_a_node_does_not_undo_a_later_order`.

**What it cost.** Format 3 has one more message. A release needs the first shard's leader, a sync at the node, and two rounds of syncs in which every keeper sends all the nodes' records. All of the two rounds must fit in a second. While its offer is unanswered, a node takes no replica and is not ready.

**That fix caused a bug**, which a tester of it found on real processes. It refused the repeat of a release while too few machines remained. A scheduler that has restarted repeats a release before it starts that node, so it never started the
very machine that the ledger lacked. A repeat is now confirmed, as in the last release: `a_release_may_be_repeated_though_the_node_is_needed_again` fails without that. It leaves [a corner of bug 90](90-two-drains-at-once.md) open.

**What that left.** Before the upgrade a node still agrees by itself, and the bug remains: `known_bug_96_a_drain_that_timed_out_does_not_undo_a_later_release_before_the_upgrade`. A leader of the last release cannot read an offer.
And until then keepers do not turn a deposed leader away, so its drain could be confirmed between a release's two rounds, and the release would undo it. That would be worse than this bug, so it was not built.

**What was tried to break it.** In 6,000 simulated runs of random releases, their confirmations and drains, among cuts, stalls and repeated packets, 40,000 releases and 14,000 drains were confirmed. None was undone, no released node held a replica,
the confirmed orders never left too few machines, and no node went on refusing replicas unless it was released or drained.
On real processes, nodes of both releases were released, released again, removed and restarted, under voters and by commands of both releases, before the upgrade and after it.
With the first shard dead, and with it absent after a restart of all, a release ended as unknown and the other shard's nodes were ready. The asked node was ready again two seconds after that shard's return.

**On real processes** another tester met 343 confirmed orders about nodes and 661 edits of the policy with 69 pauses or kills, in format 3, in format 2 and in a mixed cluster. None was undone, and all 653 replays of old versions were refused.

## The end of the class

Every part that was left needed an order without a version, or format 2. A node serves in neither way: HTTP answers 428, and the binary port says that the program is too old.
The check for callers that have hung up, orders in one round and the expected failures named above are deleted. The two tests with `without_a_version` in `late_orders.rs` replace them.
It costs every HTTP caller one more request. In a rolling upgrade, a node of release 0.1.0 still takes an HTTP order without a version.
