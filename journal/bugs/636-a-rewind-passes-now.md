# 636. A rewind takes a consumer from `now` back before its own start

**Found by** independent testing of the feed. **It is open.**

**How it showed.** A consumer began 25 s after 20 payments. Their shard lost every replica, so its cut was the backup before them. After its rewind the consumer got those payments, with the ids that they had always had.

**Cause.** A cursor does not keep where its chain began. The guide now tells such a consumer to pass over the earlier events, which is no fix.

**Not built.** A cursor could keep its start in bytes at its end, which a released node drops. The rewind's cursor would then be beyond the cut, so the restored ledger would have to take that, though the consumer may have read balances there that are lost.

**The test** is `known_bug_636_*`. The script is `before_now.py` in [scripts/salvage](scripts/salvage).
