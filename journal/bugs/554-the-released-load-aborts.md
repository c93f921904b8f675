# 554. The released `load` aborts against an upgraded cluster

**Found by** independent testing of the fix of bug 317, which had brought it.

**How it showed.** While riders topped up, the `load` of 158f405f ended with "the payer's sequence number was not if_sequence", and half of its accounts were unfunded.

**Cause.** `Fund` answered with a rejection that this program takes as fatal.

**Fix.** The answer is that the payment is done and has moved nothing, as for the closing of an empty account. A look-up still shows the rejection. `insufficient_funds` would not do: the load would draw on the reserve 100 times, and then fail.

**The test** is `a_loads_payment_moves_nothing_if_its_payee_has_been_used_meanwhile`. The script is `released_load.py` in `scripts/salvage`.
