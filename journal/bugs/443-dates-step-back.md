# 443. Dates step back behind what the feed has passed

**Found by** an independent reading of the known limits.

**How it shows.** After most clocks were ahead and are set right, entries are dated before earlier ones, and so before a `complete_until`.

**Cause.** Entries are dated by most clocks, even when those are wrong.

**Fix.** If [the store's clock](../decisions/the-stores-clock.md) agrees with the nodes' count, that dates entries, and no step does. An error that the store shares is [bug 446](446-the-store-shares-an-error.md).

**Test.** `no_entry_is_dated_before_a_time_that_the_feed_has_passed`, in place of the expected failure.
