# 2332. A top-up's key paid again if its other payee was the reserve

**Found by** independent testing of the core, on `b3e6f29b`. **Fixed.**

One key went from `cashier:PNY` to a rider, and then to `reserve:PNY`. Both were paid.

**Cause.** A cashier's payment to any account of the ledger's own claimed no key. That was for refills, whose payments may share one.

**Fix.** The payee's own cashier always claims, and `cashier:CODE` leads to no other. The other 1,023 still return money without a claim, so a shared key conflicts with nothing.

**Cost.** One payment of a refill may now take a second commit, and need its register's shard. A caller who names another cashier by its id can still return money under a top-up's key, as under any other payer's.

**Test.** `a_top_ups_key_does_not_pay_the_reserve_too_whichever_comes_first`, which was seen to fail without the fix. The script that showed it now gets a conflict.
