# 831. A rebuilt refund of a lost payment leaves nothing to refund

**Found by** `salvage` seed 9004120, in [the last check](../verification/the-last-check.md).

**How it shows.** A payment of 80 was lost, and its refund of 1 was rebuilt. Once the payment had been sent again, the refund showed 0 as refundable, and not 79. By reading, a later partial refund would be rejected. No money is lost.

**Cause.** `rules_of_mark` takes a payment that it cannot find to have been as large as its refund. No fix was tried.

**Seven more seeds are the judge's fault,** by their traces. `as_rebuilt` drops a retry's `closes` and cap, though the guide says that the retry closes the account and counts against the cap. The judge has not been changed.

**Test.** `known_bug_831_*`.

## In format 6

**Fixed.** A refund's credits keep the amount of the payment that it refunds, so the mark is exact. That costs each refund's credit a breakdown: two more records' worth of memory, and one more row in the archive.

Keeping the sum refunded in the mark instead would have needed no new data. But it gives `refundable` a second meaning, and the retry's own answer would still be wrong. Credits of format 5 keep the bug until a backup follows the upgrade, as in bug 419.

The test is `a_rebuilt_refund_leaves_the_rest_of_a_payment_that_is_lost`. [The judge](../verification/test-changes-format-6/salvage.md) has been mended too.
