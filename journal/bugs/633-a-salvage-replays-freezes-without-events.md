# 633. After a salvage from a backup of format 3, the feed lacks freezes and ends of holds

**Found by** independent testing of the salvage.

**How it showed.** The ledger had kept a freeze and an expiry, and a feed from the beginning had neither.

**Cause.** Only a surviving state or an archived opening showed that the feed had begun. Otherwise the records were replayed in era 0, which has no such events.

**Fix.** Any archived record of a later era shows it, which costs nothing.

**The test** is `a_replayed_freeze_is_an_event_*`. The script is `feed_from_an_old_backup.py` in `scripts/salvage`.
