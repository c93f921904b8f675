# 574. A copy from before the upgrade took history beneath a mount point

**Found by** independent testing of restores and the fence.

**How it showed.** The share was away for 12 s, and a backup then failed `check`.

**Cause.** The fix of [86](86-an-unmount-swallows-history.md) marked any folder without `original` as the original.

**Fix.** A node that has seen the mark refuses a folder without one. For a node that starts on the copy, nodes give the archive its first [generation](451-the-old-folder-still-takes-history.md), which the copy lacks, and refuse a folder that is only a copy of the fence.

**Test.** `a_copy_that_was_made_under_an_earlier_version_takes_no_history`, which fails without the fix, and `copy_from_before_the_upgrade.py` in [scripts/fence](scripts/fence).

**Cost.** One more `open` for each request of a folder.

**What was tried against it.** Independent testing got past it with a symbolic link in `--archive`, which the test now has. It also found that a trial on a copy of `up`'s folder took the first generation from the original. So only a fence in a third place gives one. An original with no history or backup yet passes for such a place.
There, if the first upgraded node starts on a stale copy, the true archive is refused until `fence --move-to`, which status now advises. Nothing tells the two folders apart, and a stop that one command ends is better than history in both.
