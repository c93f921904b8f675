# 504. A slow follower and a slow archive starve backups and archiving

**Found by** independent testing of the fix of bug 17, which caused it. It is open. The fix stays, since bug 17 spent money twice.

**How it shows.** One follower's syncs take 120 ms, and each request to the archive 1 s. No backup ended in six runs, where `158f405f` took 15 s. With a small `--archive-budget`, payments were refused. The script is [starve.py](scripts/stand-ins/starve.py).

**Cause.** Each stand-in has the marks read again, and meanwhile the shard does not count as having passed them. So it is neither copied nor archived for most of the time.
The same read can find the leader's own withheld mark, and first attempts are then answered as replays ([twice.py](scripts/stand-ins/twice.py)).

**Left to try.** Let a shard stay passed until a later read objects. That needs an argument that a reverted leader archives nothing harmful in between.

**Test.** `known_bug_504_*`.
