# 2015. A late listing hid payments from searches for good

**Found by** independent testing of old keys, packs and the index, on `0765af22`. **Fixed.**

**How it showed.** The store listed files 2.5 s late, and `index/` was deleted under load. Searches then denied 37 payments of 300, with no `unsearched`.

**Cause.** A new index trusted one listing of `history/`, made at once. A file whose terms the forgotten index had taken, and that was not yet listed, was never read.

**Fix.** The indexer waits out the fault model's 3 s between reading the state and listing the files.
To have each writer wait until its file is listed would need no timer. It lost since it adds a listing to every write, and does nothing for the files of an earlier version.

**Cost.** Each build of the index begins 3 s later. A search in a ledger's first 3 s waits for that, so that it need not say `unsearched`. The index then has those seconds' files to read, so any search waits a second for an unfinished index, where it waited half of one.

**What is left.** `backups lost` and the salvage list the files too. They were not examined for this.

**Test.** `an_index_that_is_built_again_has_a_file_that_was_listed_late`, which was seen to fail without the fix.
