# 54. A minority of clocks that are ahead can lengthen a hold

**How it showed.** In 15 of 400 random stories, entries were dated an hour ahead, and so holds lasted an hour too long, though most clocks were right. It happened just after a minority had stepped, or every node had restarted.

**The cause.** It is the rule of [bug 6](06-holds-expire-early.md): a hold is dated by the latest that the time might be. Until a leader has heard most nodes, the clocks that it has heard may be the right ones.

**What was fixed.** The doubt used to come back for as long as the clocks stayed wrong. It now ends once most nodes have been asked, at five a second.

**Why the rest is open.** To date by an earlier clock would shorten holds when the wrong clocks are behind, which loses a capture. To wait would stop the shard's payments for as long, and for good while half of the nodes are down.
A hold that is too long can be released. The test is `known_bug_54_...` in `crates/sim/tests/hold_clocks.rs`.

**What was tried to break it.** A third reader made both clocks of one node leap three hours ahead together, in 80 runs on 3 and 7 nodes. A hold of two hours from before the leap was always captured, so none expired early.
But every run opened long holds: for under a second as a rule, and for ten minutes in the 6 runs in which that node led and kept its lead. The first comes from the rule for frozen machines in bug 6, and went away
when that rule was taken out. The second did not. Both stay, since to the leader such a leap looks like other machines whose clocks have stood still, and then the earlier time would make holds short.
The second `known_bug_54_...` shows the first.
