# 54. A minority of clocks that are ahead can lengthen a hold

**Found by** a second reader of the fix of bug 6, with random stories.

**How it showed.** In 15 of 400 random stories, entries were dated an hour ahead, and so holds lasted an hour too long, though most clocks were right. It happened just after a minority had stepped, or every node had restarted.

**The cause.** It is the rule of [bug 6](06-holds-expire-early.md): a hold is dated by the latest that the time might be. Until a leader has heard most nodes, the clocks that it has heard may be the right ones.

A node whose two clocks leapt ahead together did the same, for ten minutes if it led: that looks just like other machines whose clocks have stood still.

**The fix.** The leader asks. While the time is in doubt it dates nothing until a [poll](06-holds-expire-early.md#polls-and-timers) of all nodes has ended, and a poll that succeeds overrules the clocks that are ahead.
It counts only if it was asked after the last step of any clock. An earlier fix, which renews the oldest reading in a dispute, stays for format 2.

**The tests** are `a_minority_that_is_ahead_...`, `a_follower_whose_two_clocks_leap_...` and the two `nor_does_...` in `crates/sim/tests/hold_clocks.rs`.

**What it cost.** When doubt begins, entries wait for a round trip, or once for half a second if the poll fails.

**What was tried to break it.** A leader that had leapt dated an entry ahead when it had heard only one follower, since a tie goes to the trusted time. Peers that trust another time now put it in doubt too.

**What is left.** If the clocks that answer hold no majority that agrees, entries are dated by the latest. Of two clocks that are an hour apart, with the third node down, either may be the right one. To wait would stop a shard that has its majority,
and the earlier clock would date entries before they were sent whenever it is the wrong one. A hold must not close before the date that it was answered with, so it is long. Before format 3 there are no polls.
The tests are `known_bug_54_...`.

A second reader found one more case, in format 2 as well. A leader whose monotonic clock runs several times too fast dates entries ahead, as one does that has just restarted. The times that it has kept or logged run on by that clock,
and no poll overrules those, since they may be the only right ones. Holds were long by up to two minutes in 15 of 300 stories that had clocks of ten times the rate, and in none with twice the rate.
