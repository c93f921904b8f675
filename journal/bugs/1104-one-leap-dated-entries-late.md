# 1104. Once, a leap of all clocks dated entries 5 s late while the store was right

**Found by** independent testing on real processes, at `97f1b42e`.

**How it showed.** Five nodes had borne 170 s of faults of their clocks. The last was a store that was down, then 5 s ahead, and then right for 4 s. All clocks leapt 5 s, and one node rebooted.
From half a second later, at least six payments were dated 5 s after their answers. A new leader's node took 1.3 s to log `store_clock_differs`, and the others 0.1 s.

**Not reproduced** by about 70 aimed leaps, mostly on later commits, nor by the same seed at `f8d9c9a7`.

**Open,** with no test, since the cause is unknown. `6c90eada` or the fix of [bug 1001](1001-small-leaps-discredit-the-store.md) may have ended it.
