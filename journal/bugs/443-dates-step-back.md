# 443. Dates step back behind what the feed has passed

**Found by** an independent reading of the known limits.

**How it shows.** After most clocks were ahead and are set right, entries are dated before earlier ones, and so before a `complete_until`.

**Cause.** Entries are dated by most clocks, even when those are wrong.

**Open.** No fix has been tried. The sketch is to confirm a date in the round trip that commits it, and to take the fence's store as a witness.

**Test.** `known_bug_443_*` is expected to fail.
