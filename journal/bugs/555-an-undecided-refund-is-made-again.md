# 555. A payment is refunded twice beside a missing file, and an undecided key is called unused

**Found by** independent testing of the fix of bug 421.

**Cause.** Only a request's own key was asked whether it is undecided. An absent mark, or an absent payment, was taken for certain.

**Fix.** An exposed account's refund of a payment with an undecided date is undecided too. It must pay those back by plain transfers.

**Still open.** The look-up of an undecided key gets `transfer_not_found`, and a refund of it `unknown_payment`. Left to try: the payer's leader answers such a look-up as it does the retry.

**The tests** are `a_payment_that_an_undecided_key_may_have_refunded_is_not_refunded_again`, and `known_bug_555_*` for the rest.
