# 415. `prune` deleted the only sound backup

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** It kept one whose history was damaged.

**Cause.** It checked only the checksums of a backup's parts.

**Fix.** It audits each backup, and reads the history that each needs beyond the one before. At a bad file it counts afresh. Two other rules lost on paper: to read all history at each prune takes ever longer, and to count only whole backups would end all pruning once a file is lost for good.

**Test.** `a_backup_that_lacks_history_displaces_only_those_that_lack_it_too`, which fails without the fix, and `prune_history.py` in `scripts/salvage`.

**Cost.** A prune decodes every backup, with the memory for one shard on each core, and reads the history since the oldest.
