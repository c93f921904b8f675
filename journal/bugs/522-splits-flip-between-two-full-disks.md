# 522. Splits flip between two full disks for ever

**Found by** independent testing of the fix of bug 347.

**How it showed.** Eight splits of eight were aborted, on two groups in turn. The script is `scripts/machines/522.py`.

**Cause.** A failed group that shared no node with the last one cleared that one.

**Fix.** Suspects add up, and each later attempt avoids a random half of them.

**Cost.** With two bad nodes about one later attempt in four succeeds, and each takes 5 s to fail.

**Test.** The last case of `a_split_that_a_full_disk_has_failed_goes_elsewhere`.
