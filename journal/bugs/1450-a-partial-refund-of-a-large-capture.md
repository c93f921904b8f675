# 1450. A partial refund of a capture beyond its hold can go to the wrong pocket

**Found by** independent testing on real processes, at `523ff435`.

**How it showed.** A hold of 150 took 100 of `promo` and 50 of `main`. Then 50 more of `promo` came, and a capture of 200 took that too. A refund of 50 went to `main`, where a capture of 150 would have left 50 in each.

**Cause.** A payment's shares name each pocket once, in the order in which it was first drawn on. So the last units are not known if the rest of a capture goes back to an earlier pocket. Totals and whole refunds are right.

**Open.** One fix is to let a capture take from its hold's shares and the free money together, pocket by pocket. Both checkers would change with it. The other is to let the shares name a pocket twice, which changes the format.
