# 110. A backup waited for half an hour while the archive hung

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The S3 server was paused. `pennyrail backup` said nothing for as long as it was watched, which was over three minutes. With a server that refused, it failed in 15 s.

**Cause.** A backup gave up after 64 setbacks, and a write that hangs is one setback in 30 s.

**Fix.** It also gives up once copies have kept failing for a minute, with less than a minute between any two failures. To go by the node's own view of the archive would have missed a shard whose leader alone is cut off from it.

**Test.** `a_backup_is_given_up_within_two_minutes_if_its_writes_time_out`, in `crates/sim/tests/backups.rs`, fails without the fix.

**Cost.** A backup that takes over a minute is given up if its copies fail at least once in every minute, where it might have got through in the end.
