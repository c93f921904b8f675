# 502. Outdated copies contradicted the latest folders

**Found by** independent testing of the detection of bug 17, with `scripts/core/502_latest_folders_contradicted.py`. It was in no release.

**How it showed.** All nodes started on old copies, and were found outdated. The latest folders were put back one at a time. The shard never served again.

**Cause.** The old copies had committed an election and a comparison. Each latest folder took that for a fork, and logged that it was contradicted.

**Fix.** Only a leader that is neither in doubt nor overruled contradicts a replica. The differing appends of any other are dropped.

**Test.** `the_latest_folders_are_not_contradicted_by_outdated_copies_that_still_run` failed without it.

**Cost.** None.
