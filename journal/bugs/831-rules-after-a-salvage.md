# 831. A rebuilt refund of a lost payment leaves nothing to refund

**Found by** `salvage` seed 9004120, in [the last check](../verification/the-last-check.md). **It is open.**

**How it shows.** A payment of 80 was lost, and its refund of 1 was rebuilt. Once the payment had been sent again, the refund showed 0 as refundable, and not 79. By reading, a later partial refund would be rejected. No money is lost.

**Cause.** `rules_of_mark` takes a payment that it cannot find to have been as large as its refund. No fix was tried.

**Seven more seeds are the judge's fault,** by their traces. `as_rebuilt` drops a retry's `closes` and cap, though the guide says that the retry closes the account and counts against the cap. The judge has not been changed.

**Test.** `known_bug_831_*`.
