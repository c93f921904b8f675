# 110. A backup waited for half an hour while the archive hung

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The S3 server was paused. `pennyrail backup` said nothing for as long as it was watched, which was over three minutes. With a server that refused, it failed in 15 s.

**Cause.** A backup gave up after 64 setbacks, and a write that hangs is one setback in 30 s.

**Fix.** It also gives up once copies have kept failing for a minute, with less than a minute between any two failures. To go by the node's own view of the archive would have missed a shard whose leader alone is cut off from it.

**Test.** `a_backup_is_given_up_within_two_minutes_if_its_writes_time_out`, in `crates/sim/tests/backups.rs`, fails without the fix.

**Cost.** A backup that takes over a minute is given up if its copies fail at least once in every minute, where it might have got through in the end.

**What was tried to break it.** A tester hung the S3 server at a backup's first write, and timed `pennyrail backup`. Three cases outlasted the two minutes:

| case | took | now |
| --- | --- | --- |
| the leader is restarted after 80 s | 145 s, and it blamed "a shard does not serve" | 92 s, and it names the archive |
| a scheduled backup is under way | 181 s | 90 s |
| three callers ask one node | 91, 181 and 271 s | 91 s each |

A new leader refuses to copy until it has read the marks, and that refusal did not count as a failure. And a request that had waited its turn began its count afresh.

Now that refusal counts, and a request that waits counts the setbacks of the backups before it, a failed manifest included. It is given up by the same two rules, or takes its count into its own backup. A backup that is completed clears those counts.
So a request that has waited through most of an outage has little patience left for its own backup.

`backups_that_wait_their_turn_are_given_up_within_two_minutes_too` and `a_backup_blames_the_archive_and_not_the_shard_if_a_new_leader_cannot_read_it`, in the same file, fail without this.

A third tester had eight callers meet two kinds of hang. All failed within 76 to 109 s and named the archive, and the next backup passed.
