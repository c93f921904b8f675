# 2040. The index of searches fell behind about 300 shards

**Found by** independent testing of old keys, packs and the index, on `0765af22`. **Fixed in part.**

**How it showed.** 512 shards wrote 51 files a second beside a store of 25 ms, and the index took in about 30. After four minutes 5,600 waited, and a search got 503.

**Cause.** Each 32 files needed a change of state, which is a dozen requests in turn. Their deletions went 16 at a time, and each lot waited for its slowest.

**Fix.** A batch is full at a million entries or 4,096 files. Its terms are fetched 30 at a time, and deletions keep 16 requests open.

**Cost.** None. A batch of full files takes about as much memory as before.

**Result.** In one run of the same load, no file waited at the end, and a search took 1.1 s.

**The second fix.** Deletions still set a limit of 180 files a second, and older files took 15 requests each, two at a time.

- One request deletes a thousand objects. A write confirms its terms by a listing that starts at their name. While 64 files or more keep coming, the indexer makes up to eight passes at a call.
- A small older file is fetched once, whole, from the archive that had the one before. Up to 48 are under way, and up to 4,096 share a change of state.

**What is left.** By arithmetic the index now takes in about 800 new files a second at that store, or 8,000 busy shards, and the reads of their terms set that. Older files go as fast as two cores decode them, so a year takes days.
The names of all of them are held in memory meanwhile. Status does not show the backlog.

**Test.** `a_backlog_of_small_files_is_taken_in_by_one_change_of_state`, which was seen to fail without the first fix, and `older_files_that_are_small_share_a_change_of_state`.
