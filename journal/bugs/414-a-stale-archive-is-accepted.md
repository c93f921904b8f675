# 414. Nodes accepted a stale copy of the archive in silence

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** Status found nothing, and a backup was confirmed that fails `check`. An operator would have deleted the original.

**Cause.** Shards were compared with the archive only in the other direction, and a file was missed only when a caller needed it.

**Fix.** A copy of a folder takes nothing until it is adopted ([86](86-an-unmount-swallows-history.md)). For a bucket or an adopted folder, each new leader has its newest files looked for, and each node the last that it wrote. One that is missing makes status critical. Two designs lost on paper. Marks cannot show it, since one may be committed and never stored. And to stop archiving or backups until the file is back would let one file that is lost for good stop payments, or leave the balances with no backup.

**Test.** `status_is_critical_while_the_archive_lacks_the_latest_history`, which fails without the fix, and `moved.py` in `scripts/salvage`.

**Cost.** One request every 3 s at each node that has written a file, one for each write, and up to 8 and a pass over the buckets at each election.

**The second fix.** The finding was kept in memory, and a later leader looked only for newer files. A node now notes each missing file in the archive, under `missing/`, and looks for those when it starts. A new leader also looks for every file in one bucket's catalogue, which has up to eight of each age.
That costs a listing at each start, and at most about 60 requests at an election. The tests are `a_file_that_was_once_missed_is_reported_until_it_is_back`, which fails without it, and `a_missing_file_is_reported_after_later_files_and_a_restart`, which failed only sometimes.

A slow pass over all of history lost on paper. A file every ten seconds makes 3 million a year for each shard, so at five requests a second a pass takes a week, and each restart begins it again. `backups check` makes that pass at full speed, and the guide asks for it before the old place is deleted.
