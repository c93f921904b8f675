# 503. An old folder that had run on its own was vouched for again

**Found by** independent testing of old folders, with `scripts/core/503_diverged_folder_votes.py`. It is in `158f405f`.

**How it showed.** All nodes started on old copies, and answered reads. Two then got their latest folders back. The third skipped three payments, and paid money that was not there when it came to lead.

**Cause.** Both sets of folders had elected a leader in the same term, so the logs seemed to match.

**Fix.** A unanimous winner repeats the entry that its first append to a voter follows. A voter with other contents there refuses it, and is replaced.

**What failed.** To put that entry into the append itself stalled 20 tests, since Raft then took each rejection for a stale one. To send it as an ordinary append let a voter that lacked just that entry take it uncompared.
The next version passed in the simulator and not on real processes, where the third node had kept its witness, and so was vouched for.

**Test.** `an_old_copy_that_has_answered_reads_is_replaced_when_it_meets_the_latest_folders` failed without it.

**Cost.** One more message to each voter after a power cut. If the diverged copy has the longest log, it wins, is refused, and the shard waits until that folder is wiped.

**The second fix.** Nothing was compared if either side held that entry only in a snapshot, or if it was empty. Every append now carries a digest of the log before it, which replaced the repeated entry.
Format 5 logs the digest at a snapshot's end. `so_is_one_whose_log_is_all_in_a_snapshot` fails without that record, so format 4 keeps that case.
