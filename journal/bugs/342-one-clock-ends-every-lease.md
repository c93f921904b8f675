# 342. One wrong clock ends every lease

**Found by** an independent reading of the known limits, on real processes.

**How it showed.** In an outage of the fence one follower's clock stepped an hour ahead. Everything stopped, even once that node was off.

**Cause.** A lease went by the latest clock that the node had heard, to catch a frozen machine.

**Fix.** `context/peer_clocks.rs` keeps an error for each peer. A lead becomes one once a quorum of a shard has answered with clocks that lack it, unless the peer has counted that time. It uses `WhatTime`, so it needs no upgrade. To go by most of the cluster's clocks, or by the peers' kept times, lost on paper: each assumes more than that some clock of each quorum runs on.

**Cost.** A quorum that was frozen together can now mistake an awake peer for a wrong clock, if that peer has not counted the time either. Any peer used to stop it.

**Tests.** `one_clock_that_steps_past_the_end_of_the_lease_stops_nothing_while_the_fence_is_away` fails without the fix. `two_nodes_that_were_frozen_together_*` guards the cost.

That cost was a double spend: see [bug 447](447-frozen-nodes-outvote-a-paused-one.md).

**Open again.** [Bug 465](465-a-short-freeze-pays-twice.md) was a second one, so the vote is gone. `known_bug_342_*` is expected to fail. A safe fix needs each node's uptime and boot id in its packets, which format 4 lacks.
