# 2125 and 2126. The feed and a search by key time out on an hour of history

**Found by** independent testing of the callers, on `0765af22`. **Fixed.**

Both had 1,460 files, and a store with a median of 25 ms.

- **2125.** `pennyrail changes` from the beginning failed twice with no event, and then began after 17 s. By reading, it first descends every bucket in search of era 0, and without `--follow` one page with no progress ends it.
- **2126.** When 2% of the keys shared one second, a search by key failed for 16 s. The index knows a key only by its second, and a file that its fingerprints rule out does not count towards the end of a page.

**Fix.** The events of era 0 are entries, and holds of what entries have paid in. So a fork whose bucket has no earlier entry, and whose first time is of a later era, is passed over.
A page of a search ends after 2 s and 16 files, with a cursor, and `pennyrail find` goes on from an empty one.

**Cost.** Such a search still reads every file that has a key of its second.

**Tests.** `a_ledger_that_has_always_had_a_feed_reads_no_file_for_era_0` and `a_search_that_is_out_of_time_gives_a_cursor_*`.
