# 2352. Building the index took leaders over their memory

**Found by** independent testing at the limits, on `b3e6f29b`. **Fixed.**

**How it showed.** After `index/` was deleted, three or four leaders of 512 MiB in a row passed that, among files of payments with fees.

**Cause.** The indexer decoded two whole files at once, or eight. One of 35 MB then takes 200 MiB.

**Fix.** It decodes a row group at a time, and fetches as many files at once as have about 16 MB between them, or one.

**Cost.** None. No test measures its memory: `older_files_that_are_small_share_a_change_of_state` checks only that it finds the same.
