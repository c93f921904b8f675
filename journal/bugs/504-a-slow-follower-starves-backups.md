# 504. A slow follower and a slow archive starve backups and archiving

**Found by** independent testing of the fix of bug 17, which caused it.

**How it shows.** One follower's syncs take 120 ms, and each request to the archive 1 s. No backup ended in six runs, where `158f405f` took 15 s. With a small `--archive-budget`, payments were refused. The script is `scripts/stand-ins/starve.py`.

**Cause.** Each stand-in has the marks read again, and meanwhile the shard does not count as having passed them. So it is neither copied nor archived for most of the time.
The same read can find the leader's own withheld mark, and first attempts are then answered as replays (`scripts/stand-ins/twice.py`).

**Fix.** [Log marks](../decisions/log-marks.md) have nothing to do with that comparison, so a shard stays passed.

**Cost.** Each payment waits for the follower or the archive, whichever is quicker.

**Test.** `a_backup_ends_beside_a_slow_follower_and_a_slow_archive`.
