# 2502 and 2503. What fresh seeds of format 7 found

**Found by** seeds 91,000,000 to 91,000,999 of 18 kinds, and 60 of `leaps`, on `c902c600` with the fix of bug 2500. Some 17,800 ran, and 8 failed. None lost a payment or paid twice. **Open,** and no fix has been tried.

| bug | seeds | how it shows | cause, by the trace of the first |
| --- | --- | --- | --- |
| 2502 | `disaster` 91000561, 91000428, 91000699 | Restored shards never elect a leader, and keep empty replicas. | Their first machine was wiped while their rosters were joint, and a joint roster needs it. That step came with the fix of bug 2471. |
| 2503 | `salvage` 91000609 | A cut has a record that is dated after the cut's time, so `roll --until` could keep it. | All clocks and the store's had stepped 79 minutes ahead, and then back. [It is fixed](2503-a-sealed-range-has-no-date.md). |

These were not traced, and are not known to be new:

| seed | failure |
| --- | --- |
| `disaster` 91000469 | A node keeps one snapshot too many. |
| `trust` 91000625 | A node keeps a replica of a group that never served. |
| `leaps` 91000041 | A receipt is still undelivered at the end. |
| `lasting` 91000119 | A payment was in no whole cut for 7 s. |

**Tests.** `known_bug_2502_*` plays the first seed.
