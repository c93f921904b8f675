# 2039. Many currencies stall a shard every second

**Found by** independent testing at the limits, on `0765af22`.

**How it showed.** A shard with 5 million accounts in 1,000 currencies stalled for 12 to 14 s of 20, and changed its leader up to 31 times, with no fault.

**Cause.** Every cut added up each currency of each bucket, on every replica. That was the price of an audit, but the shipped log takes a cut each second, and needs no sums.

**Fix.** A cut whose number is a multiple of 64 is not counted. Audits pass over those numbers. A shard may take an audit's cut together with the next of the shipped log, so that one is drawn one higher, and is counted. Kept cuts are not replicated, so no format changes.

An audit of such a shard still stalled it, up to twice. So the store now keeps a running total for each currency, and a cut takes from it only what is frozen or staged. In a handoff that part is still read, bucket by bucket.
That costs two look-ups in a small tree for each change of a balance. The case that found the bug shows no stall over 60 ms, but an audit of that shard was not timed.

**Tests.** `a_cut_of_the_shipped_log_is_counted_only_if_it_may_stand_for_an_audits`, and `a_cut_counts_neither_frozen_nor_staged_accounts`, which checks the sums and not their time.

**Cost.** An audit starts again if some shard first hears of it after a backup's cut, or two of the shipped log.
