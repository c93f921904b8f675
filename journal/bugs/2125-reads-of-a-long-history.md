# 2125 and 2126. The feed and a search by key time out on an hour of history

**Found by** independent testing of the callers, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

Both had 1,460 files, and a store with a median of 25 ms.

- **2125.** `pennyrail changes` from the beginning failed twice with no event, and then began after 17 s. By reading, it first descends every bucket in search of era 0, and without `--follow` one page with no progress ends it.
- **2126.** When 2% of the keys shared one second, a search by key failed for 16 s. The index knows a key only by its second, and a file that its fingerprints rule out does not count towards the end of a page.
