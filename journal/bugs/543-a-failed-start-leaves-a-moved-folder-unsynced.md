# 543. A failed start leaves a moved folder unsynced

**Found by** seed 65. It is what the fix of [bug 303](303-moved-folders-are-lost.md) left, and it is open.

**How it shows.** A folder is copied, and a sync fails in its first start. The next start succeeds. After a later power cut the folder is damaged, and is set aside. In that seed another replica had rebooted, so the shard waited for `trust`.

**Cause.** After a failed sync the kernel keeps the pages and calls them clean, so the second start's sync writes nothing.

**Left to try.** Leave a file in the folder while a start syncs what it has found. It lasts as long as those pages do. A start that finds it writes each file anew, as it does the last segment.

**Test.** `known_bug_543_*`.
