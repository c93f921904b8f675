# 425. A missing file of a shard that was lost whole is not named

**Found by** independent testing of the fix of bug 421.

**How it showed.** Three payments were archived in three files after the backup, and the first file was away. The salvage named no file, and the shop had 0 of 123. That loss lies within the window. A damaged file was named.

**Cause.** `replay::gather` follows only the pieces' links, and here the piece is the backup. Entries beyond a gap are dropped in silence.

**Still open.** The gap shows that a file is absent, and the report should say so. The test is `known_bug_425_*`.

**To see it,** run `unlinked_file.py` in [scripts/salvage](scripts/salvage).
