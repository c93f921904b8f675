# 425. A missing file of a shard that was lost whole is not named

**Found by** independent testing of the fix of bug 421.

**How it showed.** Three payments were archived in three files after the backup, and the first file was away. The salvage named no file, and the shop had 0 of 123. That loss lies within the window. A damaged file was named.

**Cause.** `replay::gather` follows only the pieces' links, and here the piece is the backup. Entries beyond a gap are dropped in silence.

**Fix.** Each entry's row names the file with its account's entry before. The salvage follows those too, which costs nothing.

A file to which nothing leads, such as a lost shard's last, looks like one that was never written. Its records lie within the window.

**The test** is `a_missing_file_of_a_shard_with_no_replica_is_named`. The first script is `unlinked_file.py` in `scripts/salvage`.
