# 632. A salvage's backup is listed before older ones

**Found by** independent testing of the salvage.

**How it showed.** With no replica left, its backup was second of five, and `prune` in a copy of the archive deleted it.

**Cause.** Its cut came from the surviving replicas alone.

**Fix.** It is after the latest backup's too, which costs nothing.

**The test** is `a_salvages_cut_is_after_the_backups_*`. The script is `old_cut.py` in `scripts/salvage`.
