# 1104. Once, a leap of all clocks dated entries 5 s late while the store was right

**Found by** independent testing on real processes, at `97f1b42e`.

**How it showed.** Five nodes had borne 170 s of faults of their clocks. The last was a store that was down, then 5 s ahead, and then right for 4 s. All clocks leapt 5 s, and one node rebooted.
From half a second later, at least six payments were dated 5 s after their answers. A new leader's node took 1.3 s to log `store_clock_differs`, and the others 0.1 s.

**Not reproduced** by about 70 aimed leaps, mostly on later commits, nor by the same seed at `f8d9c9a7`.

**Open,** with no test, since the cause is unknown. `6c90eada` or the fix of [bug 1001](1001-small-leaps-discredit-the-store.md) may have ended it.

## Reproduced, and fixed

A search of leaps beside a slow store, with restarts around them (`hold_clocks/leaps.rs`), dated entries 5 or 60 s ahead in 13 seeds of 1,000, and in 12 in format 5.

**Cause.** A check waits for the store's clock for only half a second if the clocks seem right. Two things made leapt clocks seem so: one answer that was sent before the leap, and a restart whose outage could explain the leap, though other nodes had counted through it.

| rule | seeds that fail, in formats 6 and 5 |
| --- | --- |
| as it was | 13, 12 |
| Wait too if some node counts, and none bears any clock out. | 6, 10 |
| Wait whenever no node bears any clock out. | 4, 9 |
| Always wait. | 0, 0, but right clocks then wait for a store that hangs after all nodes restart, which an older test forbids |
| **An answer is a witness only if there is no majority, and an outage explains a time only if no node counts.** | 2, 1 |

In those last seeds every node was down during the leap, uptimes included. That is the older test's history with a store that is slow, so it joins case 6 of the fault model. The search gives just those runs a store of 100 ms at most, and then no seed fails.
That argument and that change of the search have had no second reader.

## Open again

[The second reading](../verification/test-changes-format-6/second-reading-of-crews-and-shipping.md) refuted that argument. `known_bug_1104_*` plays seeds 253 and 957 of the search as it was first written.

## Fixed

A stop of 60 s with right clocks, and a leap of 60 s while every program is down, leave the same clocks and disks. Only the store's answer tells them apart, and a store that is slow looks like one that hangs.
So any limit on the wait below the look's own timeout misdates beside some store that answers. The nodes now wait until that look ends, as they already did after a pause of all nodes. That deletes `may_have_reached` and the special case that used it.

**Cost.** If all nodes restart at once while the fence's store hangs, new transfers wait for one look's timeout. Reads and known keys do not. A store that refuses, or that answers, costs no more than before.

**Tests.** The search of 1,000 seeds is again as it was first written, and seeds 253 and 957 are an ordinary test. [One older test had to give way](../verification/test-changes-format-6/time.md#a-restart-of-all-nodes-beside-a-store-that-hangs).
