# 419. A rebuilt payment has the wrong payee if a fee was larger

**Found by** tracing bug 418. **It is open.**

**How it shows.** The true payee's refund gets `unknown_payment`, and the payee of the largest fee can refund that fee.
For a like reason, the retry of a rebuilt closing, or of a payment that has lost a leg, gets `idempotency_conflict`.

**Cause.** A fee's credit and a payment's are the same record, so two different payments can leave just the same evidence. No salvage of format 4 can tell them apart.
A fix must mark fees in receipts, credits and the archive's files.

**The test** is `known_bug_419_*`, which is expected to fail.
