# 107. A released node that was removed came back

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `pennyrail release n2` was followed by `pennyrail remove n2`, while n2 still ran. That said "n2 is forgotten", and three seconds later `pennyrail nodes` listed n2 as released again (D21).

**Causes.** The library does not ask a released node for its status, so `remove` took it for stopped. And a node that had agreed to its release wrote that over any record but a drain.

**Fix.** `Client::assign`, in `crates/client/src/nodes.rs`, asks a released node before it removes it, and refuses if it answers. A caller may not reach the node, so that is not enough. A released node now also leaves its removal alone until it is next started,
in `crates/node/src/cluster/nodes.rs`. That is safe, since it holds nothing and takes nothing until then.

**Tests.** `a_released_node_is_removed_only_once_it_has_stopped`, in `crates/pennyrail/tests/processes/nodes.rs`, fails without the first change.
`a_released_node_that_is_removed_while_it_runs_stays_removed_until_it_is_started_again`, in `crates/sim/tests/release.rs`, fails without the second.

**Cost.** To remove a released node that is off takes a second longer.

**What it does not cover.** A running node of the last release still comes back if its caller cannot reach it, or has that release too. So does any running node that is removed without a release, as before.

**What was tried to break it.** Another tester had 61 of 62 removals of a running released node refused. The other was in a run that pauses nodes. Nine nodes that were removed while paused stayed removed, and served after a restart.
