# 555. A payment is refunded twice beside a missing file, and an undecided key is called unused

**Found by** independent testing of the fix of bug 421.

**Cause.** Only a request's own key was asked whether it is undecided. An absent mark, or an absent payment, was taken for certain.

**Fix.** An exposed account's refund of a payment with an undecided date is undecided too. It must pay those back by plain transfers.

**Second fix.** The look-up of an undecided key still got `transfer_not_found`, and its refund `unknown_payment`. A look-up now ends in "absent" only with an `Unused`, which only the check of the undecided date can make.
Two more readers had the mistake: a second salvage took the first one's undecided keys for unused ([bug 630](630-a-second-salvage-credits-again.md)), and their payments for unrefunded, which has no test.
A refund learns that its payment is undecided as a finding, so one that has been paid is still replayed. All these callers are [told at once](../decisions/gaps-in-history.md).

**Cost.** A key from before that date that was never used cannot be looked up either. A refill's logbook is exempt, or no refill could begin.
So are a load's keys. The fix first forgot those, and independent testing of it found that no `load --balance` could begin. The test on real processes now ends with one.

**The tests** are `a_payment_that_an_undecided_key_may_have_refunded_is_not_refunded_again`, `a_look_up_calls_neither_*`, and `an_undecided_key_its_look_up_and_its_refund_*` on real processes. The random ledgers with missing files now look every credited key up. The script is `undecided.py` in `scripts/salvage`.
