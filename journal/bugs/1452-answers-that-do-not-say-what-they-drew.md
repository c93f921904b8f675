# 1452 and 1454. A request whose answer has no `drawn` is reinstated from other pockets

**Found by** independent testing on real processes, at `523ff435` and `80ba05f6`.

**How it showed.** A hold had 200 of `promo` and 400 of `main`, and was captured in two parts. The second took only `main`, so its answer had no `drawn`. Sent again first, it took `promo`, and the other never fitted (1452).
A closing's answer says only what it swept. Sent again after a later credit, it swept `main` in place of `promo` (1454). In the first order both are right.

**Cause.** A listed request with no `drawn` draws on the pockets as they are then.

**Fix.** An answer has its shares whenever a pocket other than `main` could have taken part, and not only if one did. That covers a capture of a hold whose opening drew on a named pocket, and a closing of an account with pockets.
Going through every kind of request found two more of the kind. A refund that went to `main` alone had no `credited`, which the simulator had hidden by filling that in. And a list whose shares were in another order than the answer's, as from a JSON library that sorts, changed what later captures and refunds took. The ledger now puts told shares in order itself.

**What stays.** A token that is told no balances is told no shares. Its lost requests get the right amounts, but the same pockets only from `backups lost`, or if they are sent in their first order.

**Tests.** `answers_are_enough_to_reinstate_the_same_pockets_holds_and_caps_in_any_order` reinstates 1,000 random histories, and one test for each bug.

The first also shows in the first order, with the list that `backups lost` writes, if the hold is listed as ended (1456). The record has the shares now, so that list does too.
