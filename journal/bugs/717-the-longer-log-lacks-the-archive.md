# 717. A shard stopped if the voter with the longer log lacked the archive

**Found by** `nodes_that_do_not_share_the_archive_*`, which failed in CI, and then in 4 runs of 64. It came with [log marks](../decisions/log-marks.md).

**How it showed.** One node was away, and one of the other two could not reach the archive. They had reached term 31 after 12 s, and answered nothing.

**Cause.** Only the longer log can win. Its node could not be endorsed, and gave way to the other, which could not win.

**Fix.** Before it gives way, a withheld winner sends its successor what that lacks, by a snapshot if need be. It writes and commits nothing. The successor must have endorsed it, so no committed entry is dropped,
and the copy needs the archive's vote as the original would. A winner in doubt sends nothing, since it may be an old copy.

Two precautions come from reading, and no test shows either. A replica that has renounced campaigns again if it is sent uncommitted entries, or a rival's could stay on a majority of five.
And a follower deposes a second winner of its term who would replace that term's entries.

**What lost,** on paper. To ask the archive on the winner's behalf takes a new message. To vote for the shorter log is unsafe if that one is reverted, since the archive knows nothing of what every voter has had.

**Test.** `a_shard_serves_if_only_its_shorter_log_is_beside_the_archive` and `so_it_does_if_that_log_needs_a_slow_snapshot` failed without it. `nodes_that_do_not_share_the_archive_*` is as it was, and passed 64 runs of 64 on busy cores.

**Cost.** Such a failover waits 0.5 s for the first winner to give up.
