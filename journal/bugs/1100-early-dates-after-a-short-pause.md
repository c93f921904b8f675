# 1100. After a short pause of all nodes, entries were dated up to a second early

**Found by** independent testing on real processes, at `97f1b42e`. `7e23de0a` had it too, by 0.98 s.

**How it showed.** Three nodes were paused for 1 s. Five seconds later one clock stepped 20 s ahead, and another node was cut off. Payments were dated 0.3 to 0.55 s before they were sent. With no pause, or one of 2.5 s, they were right.

**Cause.** Probably that of [bug 830's](830-seeds-with-wrong-times.md) early dates: the node with the wrong clock dated by a count that had lost the pause.

**Fix.** `6c90eada` dates nothing by such a count. The tester's script passed at `76e1bc88`, in one run.
