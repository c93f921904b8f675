# 27. A merge overfills the outbox

**Found by** the review of `c61c1d0`.

**How it showed.** Two siblings each held receipts for a dead shard, within their limits. Once they had merged, the merged shard refused transfers to every other shard.

**Cause.** A destination's hard limit was eight times the room left in the outbox. With no room left it was zero, even for a destination with nothing waiting.

**Fix.** The hard limit is never under a 512th of the outbox: 3,907 receipts, about one full delivery. Refusing such merges was rejected. The giver does not know the receiver's count
without a new message, receipts go on arriving after the check, and a merge adds no receipt to the cluster.

**Tests.** The script `overload/merge-keeps-to-the-receipt-budget`, and `crates/sim/tests/long_outage.rs`.

**Cost.** If very many shards are out at once, an outbox can pass 2.25 million by 3,907 for each.

**What was tried to break it.** In the simulator four siblings filled their outboxes for one dead shard or two, and were merged into one. Its payers then paid a healthy shard, which split meanwhile, and in half of the runs the merged shard's leader
was killed first. In eight runs all 600 transfers settled, and nothing was found.
