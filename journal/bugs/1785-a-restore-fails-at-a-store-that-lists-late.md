# 1785. A restore fails half way at a store that lists late

**Found by** an attack on real processes. No release had it.

**How it shows.** With listings 2.9 s late, it said that nothing shows where the new fence is. A standby gave up after three attempts in those seconds, with the old fence closed.

**Cause.** The restore looked for the link that it had just written in a listing.

**Fixed.** An empty listing is followed by a read of the first link. A standby tries six times over 15 s, and a second `switch` waits for it.

**Test.** `a_fence_is_found_at_once_in_a_store_that_lists_late`.
