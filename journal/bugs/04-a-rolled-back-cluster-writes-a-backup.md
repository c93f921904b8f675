# Bug 4: a rolled-back cluster writes a backup

**Found by** the review of `c61c1d0`.

## How it showed

Old folders started without the archive, and took five payments. The archive came back, and a backup ran in the second before the leader read the marks again. It became the newest backup, and
`backups lost` listed none of the five payments that it lacked, since it had five others under their sequence numbers.

## The cause

Only history files waited for the comparison with the marks. The parts of a backup did not.

## The fix

A leader refuses `Copy` until it has passed that comparison, whether or not it is in doubt. A manifest needs every shard's parts, so none is written either.

Since [bug 3](03-doubt-runs-out.md) the old folders serve only if an operator has overruled their wait. That lets them answer, and never write.

## The test

`rollback::old_folders_that_start_without_the_archive_add_no_backup_to_it`.

## What was tried to break it

A second reader looked for other ways to a part of a backup, and found none: a sealed giver copies nothing, and a new marker needs a new comparison. Nothing was run for this but the test, in a loop.

## What it costs

A backup waits for one listing of the marks after each change of leader or marker.
