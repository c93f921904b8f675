# 444. An overdue hold still lowers `available`

**Found by** an independent reading of the known limits.

**How it shows.** A hold from just before an outage is counted in `held` after its date.

**Cause.** Its timer has lost the outage, as in bug 260.

**Open.** No fix has been tried. The sketch is to confirm a date in the round trip that commits it, and to take the fence's store as a witness.

**Test.** `known_bug_444_*` is expected to fail.
