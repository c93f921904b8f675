# 826. A measured stop is still dropped if a right node starts late

**Fixed.** A node keeps the rest of its stop until a majority agrees with the store, or every node has answered. The test is now an ordinary one.

The rest is as it stood before.

**Open.** No fix was tried.

**Found by** independent testing of bug 821's fix, on real processes (`scripts/lease/late_starter.py`). It showed in 4 of 13 runs, in none of 7 in which all started together, and in none of 8 on `158f405f`.

**How it shows.** As bug 821, but one of the two right nodes starts 2 s after the others. With all three up, entries are dated 10 s before their calls, against promise 30. No money was wrong.

**Cause, by reading.** A node drops the rest of its stop once its check is over. A check that times out is over too, with no majority, and with the wrong clock as the earliest.

**Left to try.** Keep the stop until a majority agrees with the store, or every node has answered.

**Test.** `known_bug_826_*` in the simulator is expected to fail.
