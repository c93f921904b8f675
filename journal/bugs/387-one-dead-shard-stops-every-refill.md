# 387. One dead shard stops the refill of every cashier

**Found by** independent testing that followed the guides.

**How it showed.** With a quarter of the keys down, no cashier was paid, and top-ups on healthy shards were rejected for good.

**Cause.** The refill gave up at the first failed read. So it did at the first payment that was rejected or had no answer, such as a frozen cashier's return.

**Fix.** A failure takes only its own cashier out of the run, and is reported at the end. The logbook stays frozen only if a payment or a credit may still arrive, or an earlier run cannot be shut out.

**Cost.** Beside a dead shard a refill waits for one timeout before it pays, and it still fails, as it should.

**The test** is `a_refill_funds_the_other_cashiers_though_one_cannot_be_read_or_paid`.
