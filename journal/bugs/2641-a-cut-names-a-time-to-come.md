# 2641. A cut names a time to come while the nodes' clocks leap

**Found by** seed 83 of `witnessed-leaps`, which fails on `9d20bb0e` too. It was one of 100 seeds of that kind. It has not been tried on real processes.

**How it shows.** The nodes' clocks leap by 5 and 30 s, some before the others, and the store's stays right. At second 8.25 a whole cut says that its round began at second 143.8. The cut before it said 7.0.
By reading, a roll and a promotion name that time as the one before which they have every payment, and a standby's gap is counted from it.

**Cause.** `passed` in `crates/node/src/shipping/rounds.rs` bounds the wall clocks by the node's count and by the store's clock. This cluster's clocks had never agreed, so the node had no count. A leap makes it forget the store's reading, so for a moment it had neither, and its own wall clock stood.

**Fix.** A round that has neither names the time that the log has named already. If there is none, it waits for one of the two.

**Cost.** Such a cut claims less than it has, until the next round. A new cluster's first cut waits for a look at the fence or a check of the clocks.

**Test.** `no_cut_names_a_time_to_come_*` plays the seed, and failed without the fix.
