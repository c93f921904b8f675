# 57. A lossy leader can take over 3 seconds to give up its lead

**How it showed.** `a_slow_leader_soon_leads_nothing_and_latency_returns_to_normal` has twelve cases. One of them, a single shard on three nodes whose leader loses a tenth of its packets over TCP, took 3.0 to 3.5 s
under 4 seeds of 40, and under 3 of 40 on `c61c1d0`. The other eleven never failed.

**The cause.** Three waits add up. A stalled link carries few packets, so the clean ones from before the fault hid the loss for up to 0.9 s. Then the peers' figures, and last the handover, cross links on which each loss stops everything for 200 ms.

**What was fixed.** Probing now also begins on the loss of the last 0.4 s: see `probing_begins_before_the_packets_from_before_the_loss_are_forgotten`, in `crates/placement/src/health.rs`.
The case now fails under 5 seeds of 200, and its median fell from 1.8 s to 1.6. The longest was 3.7 s.

That change showed a rarer failure, in 1 seed of 60 of the case with eight nodes. The slow leader was deposed, its late messages kept one follower loyal, and so its own election timer ran out first, and it won the lead back.
A slow node's election timeout is now doubled, which the test itself shows. It costs up to 0.4 s in an election that only a slow node can win.

**Why the rest is open.** The other two waits are runs of random losses, which have no bound. The test is unchanged, so any change that shifts the simulator's draws has about one chance in forty of failing it.
`known_bug_57_...`, in `crates/sim/tests/placement.rs`, tries seeds until one is late.
