# 33. After a power cut with the clocks behind, every rightly dated key was refused

**Found by** the review of `c61c1d0`.

**How it showed.** Every machine came back with its clock a minute behind, and every new key got `id_in_future` until the clocks were corrected. Status then called the right clocks wrong for ten minutes.

**The cause.** The trusted time was kept only in memory, so after a power cut every node believed the clocks.

**The fix.** Every node logs its trusted time every second if it writes anyway, and every 10 if it is idle, as `Record::Time`. If the clocks are behind that after a start, they are provably wrong, and nothing says for how long the
power was off. The node then takes keys that are [up to a day ahead](71-future-keys-are-paid-after-a-restart.md) of its log, dates entries by the logged time, reports `clock_wrong`, and does not trust the clocks until they have held still for ten minutes.

**The tests** are the scripts `clocks/power-cut-during-a-step-back` and `clocks/long-power-cut-with-clocks-reset`. The second shows why the logged time cannot serve as a bound on keys: it is behind by the whole outage.

**What it cost.** The record needs format 3, and an idle node now syncs once in 10 seconds. While the clocks are behind the log, a key that is under a day early is not refused.

**A failed attempt.** At first every node logged the time, whatever its disk did. Writes then piled up behind a hung disk, which `disks/hung-leader` caught.
Busy nodes also made a write for the record alone, and idle ones did so every 5 seconds. Those writes changed the simulator's random draws, and one case of `a_slow_leader_soon_leads_nothing_and_latency_returns_to_normal`
(a leader that loses a tenth of its packets, over TCP) then took 3.3 s where 3 are allowed. Of 24 seeds of that case the other 23 took 1.2 to 2.5 s. In another draft `slow/equally-slow` had one election,
because a node judged itself slower than its peers just as their equal losses ended. Those were [bug 57](57-a-lossy-leader-leaves-late.md) and [bug 56](56-slow-after-a-shared-loss.md).

**What is left, and why no fix is possible.** Clocks that come back a minute behind after a cut of two minutes show the nodes exactly what right clocks show after a cut of one. In that second case
a key that is a minute ahead must be refused, so in the first a right one is. Likewise a step back that lasts ten minutes cannot be told from the correction of clocks that were ahead.
A timer, which saves a hold in the same case, does not help: the answer is due at once, and depends on nothing but the date. Nor does a poll, since every clock agrees. The refusal is not final, and the key is paid when its date comes.
Right keys are also refused if the clocks are behind the log after an outage of over a day, which is the price of bug 71's bound.
The test is `known_bug_33_...` in `crates/sim/tests/hold_clocks.rs`.

**What was tried to break it.** A second reader found two holes. Both tests are in `hold_clocks.rs`, and failed before their fixes.

- Only nodes with replicas logged the time. The others trusted the wrong clocks after the power cut, and refused every right key once a shard had moved to them. Now all log it:
  `a_node_that_held_nothing_also_knows_that_the_clocks_are_behind`.
- A wrong time in one log stayed for ten minutes after each start. A node that was down while the clocks were put right then dated entries and holds an hour ahead, among peers that all knew better.
  Now it gives way to a time that most nodes trust: `a_wrong_time_in_one_log_gives_way_to_the_time_that_most_nodes_trust`.

**Since [holds count time](../decisions/counting-time.md).** The allowance for an outage is 15 minutes. The refusal that is left is not final, and is outside the fault model.

**Fixed by [the store's clock](../decisions/the-stores-clock.md).** The proof above forgot that there is a clock outside the cluster. A right key now waits in a tie, or is paid by the store's time if the nodes' clocks are behind their logs. The test is `clocks_that_go_wrong_while_their_nodes_are_down_*`.
