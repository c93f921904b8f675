# 303. A power cut destroyed folders that had just been moved

**Found by** independent testing of machines' faults.

**How it showed.** After `mv`, a start and a power cut, every snapshot was empty.

**Cause.** A start synced the log that it read, but not the snapshots.

**Fix.** It syncs each snapshot too.

**Test.** `a_start_makes_a_folder_durable_that_has_just_been_moved`. The first case no longer shows on real processes. The test has not been run without the fix.

**Cost.** One sync for each snapshot at a start.
