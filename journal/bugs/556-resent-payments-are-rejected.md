# 556. A lost payment that is sent again in its order can be rejected for good

**Found by** independent testing of the fix of bug 426.

**How it showed.** A card paid, was topped up, and paid again. Only the last was rebuilt, so the first got `insufficient_funds`. So did a payment after an expired hold that had opened anew, and one with `if_sequence` got `sequence_mismatch`.

**Cause.** Rebuilt debits come before the earlier lost requests, and an admitted key's rejection is recorded like any other.

**Fix.** An admitted key is never rejected. It is refused with the reason, and can be sent again after the others. It passes `if_sequence`, and a capture's hold may have ended.

**What the fix brought,** by independent testing of it. At first a capture needed no hold at all, and the guide left ended holds out. A late duplicate then opened the hold, and it was captured twice.
Now the shard must remember the hold's opening, and the guide sends every hold again. It also holds back a waiting payment's payees' closings, which swept nothing.

**What lost,** by argument:

- The loss account advances every rebuilt debit until its retry. The first order would then fit, but each needs two more payments, and sequence numbers would still differ.
- An admitted key passes freezes, closings and caps too. One wrong line in the list would then let a stolen card pay. Keeping each payer's own order does as much.
- A hold that does not fit is opened and ended at once. That drops one which only waits for a lost top-up.

**Cost.** The list may need several passes. A capture that is listed by mistake pays from a frozen card. An `up_to` payment is still judged by the balance that it finds, since only its caller knows what it first paid.

**The tests** are the two `an_admitted_payment_*`. The script is `resent_in_order.py` in [scripts/salvage](scripts/salvage), which now follows the guide's new step 5.
