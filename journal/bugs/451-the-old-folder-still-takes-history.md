# 451. After a move of the archive, the old folder still takes history

**Found by** independent testing of the fixes of [86](86-an-unmount-swallows-history.md) and 414.

**How it shows.** The folder was moved as the guide says, and one node of three started with the old path. It wrote 18 files there, and status passed. Once the old folder was deleted, statements got 503 and a new backup failed `check`.

**Cause.** A move marks the copy as the original and leaves the old folder's mark, so there are two. Nodes do not compare theirs.

**Fix.** A move gives the archive a higher generation, and notes that at the fence's place, which is all that every node shares. A node writes no history or backup until it has compared the two, and nothing to an archive that is behind. It works for buckets too.

| option | why not |
| --- | --- |
| The move unmarks the old folder | It may not know or reach that folder, as when one machine has kept an old mount. |
| A link names the archive | Nodes of format 4 take a link with an unknown field for damaged. |
| The fence notes the archive's inode or server | Inodes repeat ([570](570-a-plain-copy-passes-for-the-fence.md)), and machines may name one server differently. |
| A random id in place of a number | A move of the fence alone would stop running nodes between its two writes. |

**Test.** `the_folder_that_an_archive_has_left_takes_no_history`, which fails without the fix, and `old_place.py` in `scripts/fence`.

**Cost.** About eight small requests at each node every 30 s. A node that starts while the fence's place is away archives nothing until it is back. A node that was not stopped for the move writes to the old place for up to 30 s, as it did since the copy was made. Status then names the missing files. Nodes of `158f405f` do not compare.
