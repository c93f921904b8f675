# 417. A frozen cashier with a surplus stops every refill

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** Another cashier's top-up was rejected for good. It was run once, with no control.

**Cause.** By reading: the refill fails before any draw.

**Fix.** That of [bug 387](387-one-dead-shard-stops-every-refill.md): a failure takes only its own cashier out of the run.

**Test.** `a_refill_funds_the_other_cashiers_though_a_frozen_one_cannot_return_its_surplus`. The first script, `frozen_cashier.py` in `scripts/salvage`, no longer shows it.
