# 57. A lossy leader can take over 3 seconds to give up its lead

**Found by** a developer, in the simulator.

**How it showed.** `a_slow_leader_soon_leads_nothing_and_latency_returns_to_normal` has twelve cases. One of them, a single shard on three nodes whose leader loses a tenth of its packets over TCP, took 3.0 to 3.5 s
under 4 seeds of 40, and under 3 of 40 on `c61c1d0`. The other eleven never failed.

**The cause.** Three waits add up. A stalled link carries few packets, so the clean ones from before the fault hid the loss for up to 0.9 s. Then the peers' figures, and last the handover, cross links on which each loss stops everything for 200 ms.

**What was fixed.** Probing now also begins on the loss of the last 0.4 s: see `probing_begins_before_the_packets_from_before_the_loss_are_forgotten`, in `crates/placement/src/health.rs`.
The case now fails under 5 seeds of 200, and its median fell from 1.8 s to 1.6. The longest was 3.7 s.

That change showed a rarer failure, in 1 seed of 60 of the case with eight nodes. The slow leader was deposed, its late messages kept one follower loyal, and so its own election timer ran out first, and it won the lead back.
A slow node's election timeout is now doubled, which the test itself shows. It costs up to 0.4 s in an election that only a slow node can win.

**What was tried to break it.** Under 200 more seeds 6 were late, and two causes were not chance.

- Raft gives a transfer of the lead 250 ms, which is less than a round trip on such links, and a handover took up to 1.7 s. A slow leader now tells its successor to campaign when that time is up, and steps down.
  The test is `a_slow_leader_hands_over_though_its_successor_cannot_confirm_in_time`. If the successor lacks entries after all, that costs an ordinary election.
  In 60 runs a follower was paused, cut off, or given a hung or slow disk just as the leader was named slow. The longest wait was 0.89 s, and a paused successor cost 0.6 s where it had cost 0.34.
- A peer published the worst of its last four figures, though the older ones were only vaguer. One that shows no loss is now left out. The test is `a_node_that_is_spared_publishes_its_surest_figure_and_one_that_is_not_its_worst`.

**What is left.** Of 1,500 seeds one was late, where 37 would have been: it had lost its lead, and was named after 3.6 s. Runs of random losses have no bound.
`known_bug_57_...`, in `crates/sim/tests/placement.rs`, tries 40 seeds and may pass.
