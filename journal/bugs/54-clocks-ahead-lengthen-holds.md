# 54. A minority of clocks that are ahead can lengthen a hold

**Found by** a second reader of the fix of bug 6, with random stories.

**How it showed.** In 15 of 400 random stories, entries were dated an hour ahead, and so holds lasted an hour too long, though most clocks were right. It happened just after a minority had stepped, or every node had restarted.

**The cause.** It is the rule of [bug 6](06-holds-expire-early.md): a hold is dated by the latest that the time might be. Until a leader has heard most nodes, the clocks that it has heard may be the right ones.

A node whose two clocks leapt ahead together did the same, for ten minutes if it led: that looks just like other machines whose clocks have stood still.

**The fix.** The leader asks. While the time is in doubt it dates nothing until a [poll](06-holds-expire-early.md#polls-and-timers) of all nodes has ended, and a poll that succeeds overrules the clocks that are ahead.
It counts only if it was asked after the last step of any clock. An earlier fix, which renews the oldest reading in a dispute, stays.

**The tests** are `a_minority_that_is_ahead_...`, `a_follower_whose_two_clocks_leap_...` and the two `nor_does_...` in `crates/sim/tests/hold_clocks.rs`.

**What it cost.** When doubt begins, entries wait for a round trip, or once for half a second if the poll fails.

**What was tried to break it.** A leader that had leapt dated an entry ahead when it had heard only one follower, since a tie goes to the trusted time. Peers that trust another time now put it in doubt too.

**Before the upgrade.** At first format 2 had no polls, since it has no such question. But every release answers `Op::Cluster` at once, with the request's id, in a packet that carries its clocks. So that is the question in format 2,
where holds now wait for a poll too. The tests are `nor_does_it_before_the_upgrade` and `so_has_one_before_the_upgrade`. A node of the last release answers polls, but asks none while it leads.

**A fast monotonic clock.** A second reader found that holds were long by up to two minutes in 15 of 300 stories that had clocks of ten times the rate. The trusted time, the logged time and the highest confirmed time all run on by the monotonic clock,
and no poll overrules the first two, since they may be the only right ones. The trusted time was replaced only if the leader's own wall clock or most of all clocks agreed with its peers. So the lead could grow without bound: by a minute in 30 s at three times the rate.

The node has a witness to the rate, even if its wall clock shows the wrong time. It now adds up by how much the monotonic clock has outrun the wall clock, steps apart. If a peer's kept time agrees with the median, or no peer has one and most clocks agree,
the kept times go back by up to that much. A step back of most clocks adds nothing to that sum, so it is still doubted for ten minutes. The [watermark](77-entries-dated-a-second-early.md) keeps this from dating anything early.
It cost nothing. The tests are `a_leader_whose_monotonic_clock_runs_ten_times_too_fast_...` and the one after it. Such a leader's dates can still be ahead by the age of its readings, which is a few seconds at most.

**What is left, and why no fix is possible.** If the clocks that answer hold no majority that agrees, entries are dated by the latest. Take three nodes, of which one is down. In one run both clocks of the follower leap an hour ahead.
In another the follower is paused for an hour, while the leader is frozen with both of its clocks. Each node sees the same in both, and so does a request whose key is two minutes old by the leader's clock. In each, one clock of three is wrong, and the shard has its majority, so it must answer.
The leader's date is right in the first run, and an hour before the call in the second. The follower's is right in the second, and an hour late in the first. A hold must not close before the date that it was answered with, so it is long.
The test is `known_bug_54_...`.

**On real processes.** A minority of clocks was set ahead by up to an hour, in formats 2 and 3, beside nodes of the last release, across the upgrade, and through 114 splits and as many merges.
At leaders of this release, dates were over a second ahead only while the right clocks that answered were no majority. A monotonic clock that alone runs fast was checked only by reading.

**Since [holds count time](../decisions/counting-time.md).** A node does not count its own leap, so its kept time tells a leap from a freeze of the leader. The proof above missed that the follower knows of its gap. The test is `a_follower_that_leaps_ahead_lengthens_no_hold_while_the_third_node_is_down`. A tie of two clocks is left, if neither node has counted through it, or both of one node's clocks run fast.

**The end: a tie waits.** The proof above assumes that the shard must answer. A fault may cost time, so it need not. `time/ties.rs` drops a clock only on evidence, and otherwise the leader dates nothing.
That deleted the guesses (the later clock within a minute, the earlier beyond it, and keys by the later) and the rule for stale counts. The tests are in `crates/sim/tests/suite/hold_clocks/ties.rs`.
The seeds checked only that no date was early. They also check that none is late, and that no early key is taken.

| option | verdict |
| --- | --- |
| A node that has counted beats one that has restarted. | Unsound: the first may have been frozen while the second was down. |
| Two nodes that have each counted up to their own clocks are always tied. | Sound for any rate, but one frozen machine beside a dead node stops the shard, and three fault tests failed. |
| A node whose count is within a second of the other clock has the wrong one. | Two of 3,000 seeds dated entries early: the count had lost a pause about as long as the other clock's error. It must match to 50 ms, and that clock must match its own count. |
| A count proves that a quarter of it has passed. | Chosen. It refutes a clock that stood still, and leaves two clocks of different rates tied. It is wrong only if both clocks of a machine run over four times too fast. |

**The price.** One dead node and one clock that came up wrong stop new transfers in a cluster of three, until either is mended. In a cluster of two nodes the clock alone does.

**Found on the way.** Two of 1,000 seeds dated an entry 0.3 s early. A wall clock had just stepped back by that much, and fitted an answer that was as slow. A clock that has left the last date now counts only if that date fits too.

**A minority that restarts with its clocks ahead** is now refuted by [the store's clock](../decisions/the-stores-clock.md). That also breaks the tie of one dead node and one wrong clock, if the other node has kept running. The tests are in `hold_clocks/witnessed.rs`.
