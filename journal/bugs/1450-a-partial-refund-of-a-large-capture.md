# 1450. A partial refund of a capture beyond its hold can go to the wrong pocket

**Found by** independent testing on real processes, at `523ff435`.

**How it showed.** A hold of 150 took 100 of `promo` and 50 of `main`. Then 50 more of `promo` came, and a capture of 200 took that too. A refund of 50 went to `main`, where a capture of 150 would have left 50 in each.

**Cause.** A payment's shares name each pocket once, in the order in which it was first drawn on. So the last units are not known if the rest of a capture goes back to an earlier pocket. Totals and whole refunds are right.

**Fix.** A capture's effects have its `excess`: the part of `drawn` that it took beyond its hold. A refund counts those units last. The answer, the entry, the archive and the list of lost requests all have it, so it survives a salvage.

**Options that lost.** A capture could take the hold's shares and the free money together, pocket by pocket. Then a capture within its hold would no longer take what the hold had shown, and a hold that had found `promo` empty would put all the cash before any later credit.
Shares that repeat a pocket would do in storage, but an answer's `drawn` is a JSON object, so a reinstated capture would lose the order.

**Tests.** `a_partial_refund_of_a_capture_beyond_its_hold_returns_the_last_units_first`, unchanged, and `partial_refunds_of_a_capture_return_its_excess_first`. Both checkers judge `excess`.
