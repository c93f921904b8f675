# 556. A lost payment that is sent again in its order can be rejected for good

**Found by** independent testing of the fix of bug 426. **It is open.**

**How it showed.** A card paid, was topped up, and paid again. Only the last was rebuilt, so the first got `insufficient_funds`. So did a payment after an expired hold that had opened anew, and one with `if_sequence` got `sequence_mismatch`.

**Cause.** Rebuilt debits come before the earlier lost requests, and an admitted key's rejection is recorded like any other.

**Left to try.** Record no rejection of an admitted key, so that it can be sent again after the others, and let it pass `if_sequence`.

**The test** is `known_bug_556_*`.
