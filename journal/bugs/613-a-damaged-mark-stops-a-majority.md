# 613. One damaged log mark stopped a majority

**Found by** independent testing of the [log marks](../decisions/log-marks.md) on real processes, before they were in the product.

**How it showed.** One bit of the newest mark was flipped, which is beyond the fault model. Two nodes of three then confirmed nothing, and status said that the archive could not be reached.

**Cause.** No successor could be written without reading it.

**Fix.** An object holds its mark twice. If both copies are ruined, nothing tells what the mark said, so a bare majority must wait, and the nodes' trouble says that a log mark is damaged.
The leader writes past it once every voter has synced an entry from after the reading, or on `trust --without-archive`.

**Test.** `a_ruined_mark_is_superseded_*` failed before the fix. `a_log_mark_outlasts_any_flipped_bit_*` tries each byte. The script is `scripts/stand-ins/damaged_mark.py`.

**Cost.** About 35 bytes a mark.
