# 824. A tie lost a pause from the log

**Found by** independent testing of bug 822's fix, on real processes (`scripts/stand-ins/restart_after_pause.py`), in three of three runs. `158f405f` does not have it.

**How it showed.** Every clock was right, and the store hung. All nodes were paused for 6 s, and restarted 12 s later. Payments then got 503 until the store was back, and status reported `clocks_tied`.

**Cause, by reading.** Since `e61c37fc` a node called its clocks tied while a look hung. A tied node logs the time from before the tie, and `Gaps::with_step` takes the greater of the pause and the time counted since, where their sum had passed. So the next run found its right clock beyond what its uptime allowed.

**Fix.** `8da229f0` undid that tie. `Gaps::with_step` is unchanged.

**Test.** `payments_go_on_if_all_nodes_restart_after_that_pause` in the simulator failed without the fix. The script then got its payment after 20 s, which is bug 822, so it still exits with 1.

**Cost.** Reads wait again for a store that hangs (bug 822). Before that tie existed, the script's payments and reads both waited 20 s.
