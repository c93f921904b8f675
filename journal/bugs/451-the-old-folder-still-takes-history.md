# 451. After a move of the archive, the old folder still takes history

**Found by** independent testing of the fixes of [86](86-an-unmount-swallows-history.md) and 414. It is open.

**How it shows.** The folder was moved as the guide says, and one node of three started with the old path. It wrote 18 files there, and status passed. Once the old folder was deleted, statements got 503 and a new backup failed `check`.

**Cause.** A move marks the copy as the original and leaves the old folder's mark, so there are two. Nodes do not compare theirs.

**Ways, neither built.** The move could unmark the old folder, but with the fence in a third place it does not know that folder. A link could name the archive's identity, but nodes of format 4 take a link with an unknown field for damaged.

**Test.** `known_bug_451_*`, and `old_place.py` in [scripts/fence](scripts/fence).
