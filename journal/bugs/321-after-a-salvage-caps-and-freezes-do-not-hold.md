# 321. After a salvage, a cap can be exceeded and a frozen card can pay

**Found by** comparing the salvage's guide with the promises.

**Cause.** A credit shows no rules, so a rebuilt debit counts against no cap. An exposed range takes new payments before its lost freezes have been sent again.

**Fix.** A salvage pauses each exposed range until `pennyrail resume`, and the retry of a rebuilt payment counts it against its cap. [The decision](../decisions/pause-after-a-salvage.md) has the options and the costs.

**What is left** is [bug 419](419-a-rebuilt-payment-has-the-wrong-payee.md): credits do not show all of a debit.

**The tests** are `a_card_whose_freeze_was_lost_pays_nothing_new` and `a_cap_counts_a_rebuilt_payment_once_however_often_that_is_sent_again`, which replace the two that were expected to fail, and `an_exposed_account_pays_nothing_new_until_it_is_resumed`.
`cap_and_freeze.py` in `scripts/salvage` shows both on real processes.
