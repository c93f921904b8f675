# 636. A rewind takes a consumer from `now` back before its own start

**Found by** independent testing of the feed. **It is open.**

**How it showed.** A consumer began 25 s after 20 payments. Their shard lost every replica, so its cut was the backup before them. After its rewind the consumer got those payments, with the ids that they had always had.

**Cause.** A cursor does not keep where its chain began. The guide tells such a consumer to pass over the earlier events, which is no fix.

**What lost.** `3de7fe5b` kept the start in bytes at the cursor's end, which a released node drops, and the reader passed over all before it. That mended this bug's test.
But beyond the cut a date does not say which ledger made an event. With the old cluster's clocks an hour ahead, the consumer got 0 of the restored ledger's 200 new events. To miss events is worse than to get true ones unasked.

These lost by argument:

- Drop the start if the restored ledger has not reached it. A consumer that rewinds late would still miss events, as in that test.
- Pass over only what lies before each range's own cut. That is safe, but the payments above lie beyond it.
- Have the salvage store where its replay ends, and pass over no more. That needs a new stored value, and a new answer to carry it. It must also leave out a minority's tail, where an overwritten payment can have an earlier date than the retry that was confirmed.

**The tests** are `known_bug_636_*`, and `a_consumer_from_now_misses_no_payment_*`, which any fix must pass too. The script is `before_now.py` in `scripts/salvage`.
