# 309. A shard's first entry after the upgrade is missing from the feed

**Found by** independent testing of the feed, and a review of the code, on `158f405f`.

**How it showed.** A hold was open during the upgrade to format 4, and its expiry was its shard's next entry. The money was freed, but neither the feed nor the archive had the event.
So it was with a freeze on such a shard while the clocks were tied.

**Cause.** A shard records no opening, freeze or end of a hold in era 0. `BeginEra` was added where ordinary entries are made. An expiry has an entry of its own, and a tie has no date, so both passed it by.

**Fix.** `Proposals::append` is the only way into the log, and it proposes `BeginEra` first, in an entry of its own. In a tie the first era begins at the last date on which the clocks agreed.

**What lost.** To refuse every write in such a tie would also be sound, but the freeze of a lost card would wait for a clock. To put `BeginEra` into the expiry's own entry would date it by a time that has passed,
which in a later era looks like a step back.

**Cost.** One more entry for each era of a shard. Events that were lost already stay lost.

**Tests.** `an_expiry_that_is_a_shards_first_entry_begins_its_feed` and `a_first_entry_in_a_tie_of_the_clocks_begins_the_feed` both fail without the fix.
They stage a shard of era 0, since no cluster of this build makes one.
