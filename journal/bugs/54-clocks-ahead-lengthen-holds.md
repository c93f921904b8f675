# 54. A minority of clocks that are ahead can lengthen a hold

**How it showed.** In 15 of 400 random stories, entries were dated an hour ahead, and so holds lasted an hour too long, though most clocks were right. It happened just after a minority had stepped, or every node had restarted.

**The cause.** It is the rule of [bug 6](06-holds-expire-early.md): a hold is dated by the latest that the time might be. Until a leader has heard most nodes, the clocks that it has heard may be the right ones.

**What was fixed.** The doubt used to come back for as long as the clocks stayed wrong. It now ends once most nodes have been asked, at five a second.

**Why the rest is open.** To date by an earlier clock would shorten holds when the wrong clocks are behind, which loses a capture. To wait would stop the shard's payments for as long, and for good while half of the nodes are down.
A hold that is too long can be released. The test is `known_bug_54_...` in `crates/sim/tests/hold_clocks.rs`.
