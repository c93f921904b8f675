# 543. A failed start leaves a moved folder unsynced

**Found by** seed 65. It is what the fix of [bug 303](303-moved-folders-are-lost.md) left.

**How it shows.** A folder is copied, and a sync fails in its first start. The next start succeeds. After a later power cut the folder is damaged, and is set aside. In that seed another replica had rebooted, so the shard waited for `trust`.

**Cause.** After a failed sync the kernel keeps the pages and calls them clean, so the second start's sync writes nothing.

**Fix.** The file `syncing` lies in the folder while a start syncs its snapshots and earlier segments. It lasts as long as those pages do. A start that finds it replaces each of them by a synced copy, as every start does with the head and the last segment.

**Tried.** The first version made the copies before it had written the head. The head on the disk could then still name the segment whose name the copies borrow, and `no_series_of_crashes_*` lost a folder.

**Test.** `a_moved_folder_is_made_durable_though_its_first_start_fails`, which fails two starts at every pair of steps. With one failed start it was the known bug's test. Nothing has shown the bug on real processes.

**Cost.** Each start makes and removes an empty file. One that follows a failure or a kill during those syncs writes the whole folder again, and needs room for its largest file.
