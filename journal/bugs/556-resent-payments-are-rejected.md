# 556. A lost payment that is sent again in its order can be rejected for good

**Found by** independent testing of the fix of bug 426.

**How it showed.** A card paid, was topped up, and paid again. Only the last was rebuilt, so the first got `insufficient_funds`. So did a payment after an expired hold that had opened anew, and one with `if_sequence` got `sequence_mismatch`.

**Cause.** Rebuilt debits come before the earlier lost requests, and an admitted key's rejection is recorded like any other.

**Fix.** An admitted key is never rejected. It is refused with the reason, and can be sent again after the others. It passes `if_sequence`, and a capture's hold may have ended.

**What the fix brought,** by independent testing of it. At first a capture needed no hold at all, and the guide left ended holds out. A late duplicate then opened the hold, and it was captured twice.
Now the hold's opening [must be found](761-a-capture-of-a-forgotten-hold-is-rejected.md), and the guide sends every hold again. It also holds back a waiting payment's payees' closings, which swept nothing.

**What lost,** by argument:

- The loss account advances every rebuilt debit until its retry. The first order would then fit, but each needs two more payments, and sequence numbers would still differ.
- An admitted key passes freezes, closings and caps too. One wrong line in the list would then let a stolen card pay. Keeping each payer's own order does as much.
- A hold that does not fit is opened and ended at once. That drops one which only waits for a lost top-up.

**Cost.** The list may need several passes. A capture that is listed by mistake pays from a frozen card, [up to its hold](760-an-ended-hold-passes-a-freeze.md). An `up_to` payment is still judged by the balance that it finds, since only its caller knows what it first paid.

**What is left, and why no ledger can mend it alone.** Each row has two histories that leave the same evidence, and need different answers to the same request. Its `known_bug_556_*` test runs both, and checks that the salvaged shards have one digest.

| request | one lost history | the other |
| --- | --- | --- |
| `up_to` 50, from a card with 20 | It paid 20. A top-up and a fare of 4 followed, and the fare is rebuilt. | The fare came first, and it paid 16. |
| the closing of a card with 10 | It swept 10, and then a surviving payment of 5 arrived. | That arrived first, and it swept 15. |
| the opening of a hold | It was opened and released, so a duplicate must hold nothing. | It never arrived, so it must hold the money. |

Only the caller knows which it was. Keys' dates do not say, since a request may arrive long after its key was made. For a hold, the guide's step 5 has the caller tell, by sending the release again.
For an amount, `resume --only` would have to carry it to the leader and into the log, which needs a new message and a new command. To refuse every unlisted key from the window would break the promise that a request with no answer can be sent again.

The guide did not list closings in step 4, so one that came before a lost release was rejected for good. It now does.

**The tests** are the two `an_admitted_payment_*`, and those three. The script is `resent_in_order.py` in `scripts/salvage`, which now follows the guide's new step 5.

## In format 6

**Fixed.** Each line of the list carries its answer, and the shard applies that: [the decision](../decisions/reinstating.md). The tests are in `reinstating.rs`.
