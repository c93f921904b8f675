# 2641. A cut names a time to come while the nodes' clocks leap (open)

**Found by** seed 83 of `witnessed-leaps`, which fails on `9d20bb0e` too. It was one of 100 seeds of that kind. It has not been tried on real processes.

**How it shows.** The nodes' clocks leap by 5 and 30 s, some before the others, and the store's stays right. At second 8.25 a whole cut says that its round began at second 143.8. The cut before it said 7.0.
By reading, a roll and a promotion name that time as the one before which they have every payment, and a standby's gap is counted from it.

**Cause.** It is not traced. The time comes from `passed` in `crates/node/src/shipping/rounds.rs`. No fix has been tried.

**Test.** `known_bug_2641_*` plays the seed.
