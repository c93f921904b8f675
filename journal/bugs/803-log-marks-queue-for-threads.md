# 803. Log marks queued for eight threads

**Found by** independent testing of the promises: `scripts/stand-ins/slow_folder.py`. It came with [log marks](../decisions/log-marks.md).

**How it showed.** Three nodes had 64 shards, and each sync of the archive's folder took 10 ms. After one node was killed, payments waited 2 to 3 s, and the rate stayed at a fifth. With 20 ms they waited 8.6 s.

**Cause.** Each mark held one of the node's eight threads for the archive, through five syncs: three were of folders that had long been durable. Files of history and backups shared that queue, and once it passed 0.3 s, bug 616's second requests doubled it.

**Fix.** Log marks have up to 256 threads of their own, as the limit on open files allows. A mark after its group's first syncs only itself and its folder.

In one run of the script, the 12 s after the kill then had 6,023 payments in place of about 1,300, and the longest wait was 0.14 s. `158f405f` had 6,838. The two changes were not measured apart.

**Cost.** One more idle thread on each node, and one for each waiting shard while a voter is away.

**What was tried.** To remember which folders have been synced lost on paper: a path may come to lead to another folder, and a mark's number already shows that its folder has had a file.

**Test.** `a_log_mark_waits_for_no_other_shards` failed without the threads. No test counts the syncs.
