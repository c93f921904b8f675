# 2009. `roll --until` keeps payments from after that time

**Found by** independent testing of backups and the standby, on `0765af22`. It breaks promise 40.

**How it showed.** With one node down and another's clock 5 minutes behind, or after all clocks had stepped back, a roll kept 30 entries that were dated after its `--until`.

**Cause.** Waybills were dated by the earliest clock in reach, and entries by the checked date.

**Fix.** A waybill's time is the latest that the checked clocks may show, and in format 7 no earlier than any shard's last record. A cut's `began` is a time that has passed both by the count and by the wall clocks. The count alone was tried first, and named the future under a leader whose clocks ran fast.

**Tests.** `waybills_are_dated_like_their_entries_though_clocks_are_behind`. Every simulated cut is also checked for a record from after its time, and for a `began` that has not come.

**Cost.** One field of a stand, in format 7.

**2245** came with this fix, and was found by independent testing of it. The count misses a pause of all nodes, so after a pause of a minute every cut was named a minute too early, and a switch-over failed. `began` may now follow the wall clocks as far as the store's clock does. The test is `a_cut_is_named_for_its_own_time_after_a_pause_of_all_nodes`.
