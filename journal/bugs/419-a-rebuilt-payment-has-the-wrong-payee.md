# 419. A rebuilt payment has the wrong payee if a fee was larger

**Found by** tracing bug 418.

**How it shows.** The true payee's refund gets `unknown_payment`, and the payee of the largest fee can refund that fee.
For a like reason, the retry of a rebuilt closing, or of a payment that has lost a leg, gets `idempotency_conflict`.

**Cause.** A fee's credit and a payment's are the same record, so two different payments can leave just the same evidence. No salvage of format 4 can tell them apart.

**Fix.** From format 5 each credit of a payment with fees keeps all its legs. The retry of a rebuilt closing closes the account, and that of a capture releases the hold, whatever format they were paid in. [The decision](../decisions/what-a-credit-keeps.md) has the options and the cost.

**What cannot be fixed.** A payment of 2 to the shop with a fee of 4 for the bank leaves the same credits in format 4 as one of 4 to the bank with a fee of 2 for the shop. The shop may refund only the first. And a payment that has lost a leg leaves those of a smaller one.

**The tests** are `a_payment_with_fees_is_rebuilt_whole_from_any_one_credit`, on 1,500 random ledgers, `the_payee_of_a_rebuilt_payment_can_refund_it_*`, and the two `the_retry_of_a_rebuilt_c*`. `known_bug_419_*` is the second with credits of format 4.

**Second fix.** At first a payment within one shard could still lose a fee in format 5, and the first test excused that. Its credits now keep every leg too. Without that, seed 2 fails the test.

## In format 6

**Fixed.** The schedule takes a backup as soon as the newest is of an earlier format, and a salvage rebuilds only payments from after its backup. A cluster with no schedule must take one by hand. The test is `the_schedule_takes_a_backup_as_soon_as_the_format_has_risen`.
