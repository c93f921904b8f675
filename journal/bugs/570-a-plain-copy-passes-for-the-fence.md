# 570. A plain copy on a new volume passed for the fence

**Found by** independent testing of restores and the fence.

**How it showed.** `cp -a` copied the archive to a new volume, which a second site mounted at the same path. A restore there closed only the copy, and both clusters paid the same 100.

**Cause.** A folder was known by one inode's number. New volumes number their first files alike, and `cp` copies in that order.

**Fix.** The file `original` also records its birth, which no copy can set, and a folder in which it does not fit is no fence. Since NFS may tell no birth, it also skips a random number of inodes. Its time of change lost on paper, since a `chown -R` would stop the ledger.

**Test.** `a_copy_with_the_same_path_and_inodes_does_not_pass_for_the_fence`, which has not been run without the fix, and `copy_has_same_inodes.py` in `scripts/fence`.

**Cost.** Two small reads for each look. A clone of the whole volume still passes, and so does a copy with the same inodes that was made under `158f405f`.

**What was tried against it.** Independent testing found that the first fix stopped a sound ledger whose `original` was stale, after a second `cp` or a move by `158f405f`. The mark now records the inode of `cluster` too, and counts against a fence only if that is the same. Such a folder gives leases, and takes history again after `fence --move-to`. The test is `a_fence_that_has_the_mark_of_its_earlier_folder_is_no_copy`.
