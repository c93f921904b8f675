# 342. One wrong clock ends every lease

**Moved to [the fault model](../../docs/concepts/fault-model.md#what-no-design-can-cover),** since no node can tell it from a run without the fault. Its expected failures now [assert the most that is possible](../verification/test-changes-format-6/time.md).

**Test of what is open.** `known_bug_342_*` is expected to fail.

The rest is as it stood before.

**Found by** an independent reading of the known limits, on real processes.

**How it showed.** In an outage of the fence one follower's clock stepped an hour ahead. Everything stopped, even once that node was off.

**Cause.** A lease went by the latest clock that the node had heard, to catch a frozen machine.

**Fix.** `context/peer_clocks.rs` keeps an error for each peer. A lead becomes one once a quorum of a shard has answered with clocks that lack it, unless the peer has counted that time. It uses `WhatTime`, so it needs no upgrade. To go by most of the cluster's clocks, or by the peers' kept times, lost on paper: each assumes more than that some clock of each quorum runs on.

**Cost.** A quorum that was frozen together can now mistake an awake peer for a wrong clock, if that peer has not counted the time either. Any peer used to stop it.

**Tests.** `one_clock_that_steps_past_the_end_of_the_lease_stops_nothing_while_the_fence_is_away` fails without the fix. `two_nodes_that_were_frozen_together_*` guards the cost.

That cost was a double spend: see [bug 447](447-frozen-nodes-outvote-a-paused-one.md).

**Open again.** [Bug 465](465-a-short-freeze-pays-twice.md) was a second one, so the vote is gone.

**Fixed again, by the uptime.** Both double spends came from taking a peer's *count* for its stopwatch, which leaves out pauses. A packet now says how far its sender's wall clock has moved against its uptime, in either direction, so the receiver reads both. No vote excuses what an uptime gains. What a wall clock gains beyond it is excused once a shard's quorum has answered without it. A clock that was excused has no vote until the fence is read, so machines that are set right one by one do stop. It needs no upgrade, and a peer of `158f405f` is never excused.

**Cost.** If *every* machine was frozen with its uptime, and only one has had its wall clock set right, the others now serve on where they used to stop. That is the very run of this bug, so no fix can avoid it. Their quorum has no clock that ran, so it is a case of [bug 461](461-a-frozen-quorum-outlives-its-lease.md). A clock that leaps with its uptime still ends every lease, as [bug 460](460-a-start-with-a-wrong-clock-ends-every-lease.md) does.

**Tests.** The first test above is back, with the same body, and failed without the fix. Those of bugs 447, 465 and 466 are unchanged. `a_cluster_that_was_frozen_whole_*` guards the cost.

**Open again.** That cost was [a third double spend](562-the-vote-on-a-step-pays-twice.md), so the vote of `7a49da18` is gone. No safe fix exists: one clock that steps ahead shows its peers just what one does that is set right after all were frozen. Promise 16 wants the first served, and promise 23 forbids the second.
