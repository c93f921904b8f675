# 1332. A draw waits for an overdue hold that it does not reach

**Found by** seed 89 of `disaster`. No release had it.

**How it shows.** A restored account had a hold on `main` that seemed overdue. A payment of 1 from a pocket that had 6, and no hold, was told to retry for over 30 s.

**Cause.** The leader deferred every payment with a `draw`, if its payer had pockets and such a hold. The ledger itself would have judged it.

**Fixed.** The leader walks the draw, and defers only one that asks a pocket for more than its holds have left. Captures with a draw, refunds and replacements of holds still wait as they did.

**Not traced:** why that hold outlasted its date. The restored cluster's first node was destroyed after 0.6 s, and had the address of one of the old timeline's timekeepers. It is probably awaited as that one, so the time between backup and restore is not counted.

**Tests.** That seed, and a unit test in `holds/overdue.rs`.
