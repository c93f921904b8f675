# 1452 and 1454. A request whose answer has no `drawn` is reinstated from other pockets

**Found by** independent testing on real processes, at `523ff435` and `80ba05f6`.

**How it showed.** A hold had 200 of `promo` and 400 of `main`, and was captured in two parts. The second took only `main`, so its answer had no `drawn`. Sent again first, it took `promo`, and the other never fitted (1452).
A closing's answer says only what it swept. Sent again after a later credit, it swept `main` in place of `promo` (1454). In the first order both are right.

**Cause.** A listed request with no `drawn` draws on the pockets as they are then.

**Open.** Answer `drawn` for every capture of a hold that draws on pockets, and for every closing of an account that has some.

The first also shows in the first order, with the list that `backups lost` writes, if the hold is listed as ended (1456). That list should give `main` for a capture with no shares.
