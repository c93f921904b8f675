# 1787. A promotion that stalls uses a stale backup, and outlives its order

**Found by** an attack on real processes. No release had it.

**How it shows.** A place of the fence failed for 45 s while the backup was written, and 937 payments of a primary that served on were lost. An interrupted command closed the fence 32 s later.

**Cause.** The gap was judged only before the backup, and the order not at all during the restore's retries.

**Fixed.** The restore is dropped when its order lapses, or after 20 s if the primary has served on. The standby then replays its copy and begins again, which for a large ledger may take minutes. A write that was already sent can still close the fence, and the standby then finishes.

**Test.** `a_promotion_that_cannot_close_the_fence_ends_with_its_order_and_takes_a_later_cut`.
