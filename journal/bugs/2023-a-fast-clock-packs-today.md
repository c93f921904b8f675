# 2023. One fast clock had today's files packed and deleted

**Found by** independent testing of old keys, packs and the index, on `0765af22`. **Fixed.**

**How it showed.** One node's clock was nine days ahead. It packed files that were under a minute old, and deleted them at its next turn.

**Cause.** The archive's upkeep was given the machine's own wall clock.

**Fix.** Each write carries the date of its shard's last entry, and upkeep goes by that.

**Cost.** None.

**What is left.** The other readings of a raw clock were looked through. A new token's `expires_at` is compared with one ([2120](2120-one-fast-clock-expires-valid-tokens.md)). A salvage takes the later of one and the nodes' median for the end of what it reports.
The rest share out work, date a key, or pace a reader. A pack's day of grace starts at the store's date for it, so it is short if that clock was far behind.

**Test.** `a_days_age_goes_by_the_clusters_date_and_not_by_the_machines_clock`, which was seen to fail without the fix.
