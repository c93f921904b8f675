# 2352. Building the index took leaders over their memory

**Found by** independent testing at the limits, on `b3e6f29b`. **Fixed.**

**How it showed.** After `index/` was deleted, three or four leaders of 512 MiB in a row passed that, among files of payments with fees.

**Cause.** The indexer decoded two whole files at once, or eight. One of 35 MB then takes 200 MiB.

**Fix.** It decodes a row group at a time, and fetches a file of over 512 KiB in pieces of 4 MiB, two such files at once. A first version fetched whole files, as many as the mean size so far allowed, and two leaders were still killed.

**Cost.** The first 512 KiB of a large file are fetched twice.

**Test.** `an_older_file_that_is_large_is_indexed_whole_from_its_pieces`. No test measures the memory.
