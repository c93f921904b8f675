# 418. A rebuilt payment can be refunded a second time, by the payee of a fee

**Found by** seed 603 of `--faults salvage`, on `f7251486`.

**How it showed.** A payment of 4 had a fee of 9 for another account. Its payee refunded the 4, and its debit was lost. The salvage rebuilt it as a payment of 9 to the other account.
So the surviving refund had no payment, and the other account could refund it again.

**Cause.** No credit says which leg it is, and the largest was taken for the payment though a refund showed otherwise.

**Fix.** A surviving refund names the payee. Of that one's credits, the least that covers the refunds is the payment. With no refund it is still a guess: see [bug 419](419-a-rebuilt-payment-has-the-wrong-payee.md).

**Cost.** A salvage keeps a few words for each refund to an exposed account.

**The test** is `the_payee_of_a_fee_cannot_refund_a_rebuilt_payment_a_second_time`.
