# 572. Old folders served on with their replacement's archive

**Found by** independent testing of restores and the fence.

**How it showed.** Two machines kept their data folders through a restore, and were started with the new archive. They paid on the leases that they had kept.

**Cause.** A node took another cluster's archive for an outage of its own.

**Fix.** That archive's `leases/replaced` leads the node to its own fence, and it stops if that is closed. The note alone would not do, since a restore writes it before it closes the fence.

**Test.** `an_old_folder_that_is_started_with_its_replacements_archive_stops_for_good`, which fails without the fix, and `old_folder_serves.py` in `scripts/fence`.

**Cost.** A few reads after a look that has failed.
