# 43. A flood on a saturated machine outlasts the limits of a seal and of a batch

**How it showed.** With 36 nodes on 20 cores, a split met a flood. [The range was sealed for 2.06 s, and 58 batches waited over 10 s](../verification/independent-check-at-scale.md#a-a-flood-that-meets-a-split-on-18-nodes)
(promises 7 and 12). With the machine to itself, the same run had 0.16 and 0.9 s.

**Cause.** Probably the want of CPU, which is not proved. A seal needs two commits and a hop, and its work is bounded in records and not in time. No timeout may undo it.

**Open.** In the simulator we slowed nodes by 3 to 30 times, stopped them for up to 95% of the time, and split their shard in a flood. Each split was either sealed for 0.4 s at most, or never sealed.
So we found no cause in the ledger to mend. Only machines that are starved *after* the seal broke the limit, when we slowed them a thousandfold.

**Test.** `known_bug_43_a_range_is_sealed_for_two_seconds_at_most_though_its_machines_are_starved`, in `crates/sim/tests/crowd.rs`, does that. The simulator has no HTTP server.
So `known_bug_43_a_starved_node_answers_every_batch_within_ten_seconds`, in `crates/pennyrail/tests/processes/starved.rs`, sends 128 batches to a real node that runs for 5 ms in every 700. Some were late in each of 20 runs.
With 5 ms in every 250, the longest took 8.5 s. The first case was far less starved than either, and had a split.
