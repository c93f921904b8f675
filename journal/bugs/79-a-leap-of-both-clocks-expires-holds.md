# 79. A leader whose two clocks leap ahead together expired holds early

**Found by** the simulator's seeds: 2588 of `--faults clocks`, while [bug 77](77-entries-dated-a-second-early.md) was fixed.

**How it showed.** A hold was closed over a second before its date, with one wrong clock among four. In a script, a leader whose clocks leapt three hours closed a hold of two hours at once, and its capture was rejected.

**The cause.** The leader heard only one peer: it had just dropped its readings, or the third node was down. A tie goes to the clock that is nearer to the trusted time, which was the leader's own. The earliest end was the earlier
of those two, and both were ahead. The latest end already allowed for a peer whose clocks had run on, but the earliest end had no such rule.

**The fix.** Unless most of all clocks confirm the median, any peer holds the earliest end back to the later of its two times. After a pause, a step forward or a start, and until most clocks have agreed with the trusted time,
wall clocks alone count, since a peer that has restarted may have inherited the wrong time. A node that hears no majority also expires nothing in the first second after a pause, so that its peers are heard.

**The tests** are `a_leader_whose_two_clocks_leap_ahead_expires_no_hold` and the two after it, in `crates/sim/tests/hold_clocks.rs`.

**What it cost.** While no majority agrees, a peer whose two clocks have stood still makes holds late by as much. So does one wall clock that is behind, if the leader has since been paused or restarted. Both look just like the leap.

**What was tried to break it.** A restart of either node after the leap, which broke the first version and has its test, and the seeds of `--faults clocks`.

**A follower that had just died** was a further hole. **Found by** a tester of this fix, on real processes. Both of the leader's clocks began to run twice too fast as one follower was killed, and a hold of 3 s was closed after 1.7.
The dead follower's last reading ran on by the leader's clocks, and made a majority with them against the live one. Now a peer that falls over a second behind the median holds the earliest end back, and only clocks that have been heard
since can outvote it. The rule can only lower that end. Its cost is that a peer whose two clocks fall behind, or whose packets are late, delays expiry until most nodes have been heard again: at worst 3 s, and 0.2 s for each node of the cluster.
The test is `a_leader_whose_two_clocks_run_fast_expires_no_hold_by_a_follower_that_has_just_died`, in both formats. The tester's script then closed no hold early in ten tries, and 3,000 ordinary seeds and 4,000 of `--faults clocks` passed.
Between two reviews, which are a round of gossip apart, the earliest end still runs on by the leader's clocks alone.

**What is left, and why no fix is possible.** Three nodes of seven hold a shard, and the rest are dead. In one run both clocks of all three leap three hours ahead. In another all three are paused for three hours, and every clock is right.
Each node reads the same clocks and gets the same packets in both. A hold of two hours must stay open in the first, and expire in the second. The test is `known_bug_79_...`.

**On real processes.** Both clocks of a leader leapt by 0.9 s or an hour while a follower was up, dead, paused or restarted, and no hold closed early.
The one hole that was found is the follower that had just died, which is described above.
That mend was attacked on real processes, with 3 and 7 nodes: a peer's clock hovered around a second behind or was an hour behind, with another node up or dead. No hold was short, and none was late by more than 0.2 s beyond what it had been before the mend.
The case that had shown the hole closed no hold early in five tries.

**Since [holds count time](../decisions/counting-time.md).** The two runs above do look alike, so the hold stays open in both: no node counts a gap between its turns. A restart differs from both, and is counted once most clocks agree. The tests are `no_hold_expires_though_both_clocks_of_every_node_that_is_up_leap_ahead` and `a_hold_is_whole_though_every_clock_jumps_ahead_for_good`.
