# 101. `prune` counted a damaged backup, and deleted the last sound one

**Found by** a developer, on real processes, from a lead in the code.

**How it showed.** Of two backups, one bit flips in a part of the later. `pennyrail backups prune --keep 1` deleted the earlier, and said "Complete backups kept: 1". Nothing was left that could be restored.
A backup with a missing part was already passed over.

**Cause.** A backup counted if its manifest was sound and its parts were listed. Their contents were never read.

**The fix.** `prune` reads every part of a backup before it counts it, and names each backup that fails a checksum. It goes from the newest to the oldest, so a read that fails stops it before it deletes anything.
A damaged backup is deleted like any other, once enough sound ones are later.

It does not rebuild the ledger as `check` does, which takes the memory of a whole ledger. So it would still count a backup that bad memory had changed before its checksum was made.

**Tests.** `a_backup_with_a_damaged_part_displaces_none_that_can_be_restored`, in `crates/pennyrail/tests/processes/backups.rs`. An older test there [expected the bug](../verification/test-changes.md#a-test-of-prune-expected-bug-101).

**Cost.** Each `prune` reads all the backups that it keeps, eight parts at a time. No format changes.

**What was tried to break it.** Another tester pruned 150 times among both releases' backups, with nine kinds of damage, in a folder. No backup that should be kept was lost.
