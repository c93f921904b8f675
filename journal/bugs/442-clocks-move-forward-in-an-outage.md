# 442. Clocks that move forward while their nodes are down expire holds early

**Found by** an independent reading of the known limits.

**How it shows.** A hold of two hours is closed after an outage of a minute.

**Cause.** The change passes for a longer outage.

**Open.** No fix has been tried. The sketch is to confirm a date in the round trip that commits it, and to take the fence's store as a witness.

**Test.** `known_bug_442_*` is expected to fail.
