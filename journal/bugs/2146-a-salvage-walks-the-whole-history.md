# 2146. A salvage walks the whole history while every shard is halted

**Found by** independent testing of the operator's tools, on `0765af22`. **Fixed in part.** It is a wait, and no promise limits it.

**How it shows.** With 1,450 files from before the latest backup, and a store that answers in 25 ms, a salvage made 4,200 requests for them, and took 36 to 46 s instead of 14. That grows with the cluster's age.

**Cause.** To know which files the backup does not lead to, `files_beyond` and `files_missing` open every fork under its links, three times in all.

**Fix.** It walks them once, before the halt, and keeps the result unless another backup has been finished since. The search for missing files stops at the links that the backup shares. To list only the later days would let a clock decide what is read.

**Test.** `a_salvage_walks_the_history_from_before_its_backup_before_it_halts`.

`known_bug_2146_*` counts the requests of that walk.

**What is left.** The case that found it still makes 4,200 requests, and takes 31 s. The other shards now serve meanwhile.

**Cost.** The backup is decoded once more. The lost shard still waits for that one walk, and the halted cluster for three listings of the files' names.
