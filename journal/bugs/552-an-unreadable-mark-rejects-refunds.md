# 552. A rebuilt refund whose payment or mark cannot be read gets later refunds rejected

**Found by** reading the fix of bug 307.

**Cause.** The salvage took "cannot be read" for "nothing is left to refund". Later partial refunds got `refund_exceeds_payment` for good. An unreadable mark also refuted a sound tail.

**Fix.** The new mark says that the rest is not known, and later partial refunds are [undecided](../decisions/gaps-in-history.md). The merchant pays those with plain transfers.

**The test** is `a_rebuilt_refund_whose_payment_cannot_be_read_gets_no_later_refund_rejected`.
