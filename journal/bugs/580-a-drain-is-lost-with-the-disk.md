# 580. A drained node that returns with a new disk is undrained

**Found by** independent testing of repair, as a lead on the fix of [323](323-a-drain-is-forgotten.md). It was reproduced in the simulator.

**How it showed.** A node was drained, left on notice, and was off for over a minute. On an empty disk it then took replicas, though a drain "survives the loss of its disk".

**Cause.** Its automatic removal replaced the drain, and that fix kept the drain only in the node's own log.

**Fix.** The removed record itself keeps the drain, in a bit of its version, and the node's own flag is gone. That needs no format. An operator's `remove` still ends a drain.
Bug 323 had rejected this, since it drains a new machine at the same address. But that is what the guide promises.

**Cost.** Such a machine needs `drain --undo`. If a leader of `158f405f` makes the removal, the drain is lost as before.

**Tests.** `a_drain_outlasts_the_removal_of_a_node_that_had_left_and_returns` has two more cases, and failed without the fix. `an_operators_removal_ends_the_drain_of_a_node_that_has_left` guards the other side.
