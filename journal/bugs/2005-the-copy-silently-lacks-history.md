# 2005. The standby's copy silently lacks history

**Found by** independent testing of the standby, on `0765af22`.

**How it showed.** After a late write of its progress, or beside a twin, the copy lacked up to 13 of 273 files, and status passed.

**Cause.** The walk stops at any file that the copy has, and trusted one note for what lies below it. That note was overwritten with no condition, and nothing checked the copy.

**Fix.** The note has create-only versions, and a walk that passes a file makes sure that it has the last. The standby also reads the index of every file that its cut leads to, at its start and daily, and copies again what is missing. Status fails, and `switch` is refused, until a check has passed. That mends a copy which an earlier version has left with holes.

**Tests.** `no_late_write_leaves_a_hole_*`, `a_twin_that_is_stopped_leaves_no_hole_*` and `a_standby_mends_a_copy_that_lacks_history_*`.

**Cost.** Each version stays as an object of 11 bytes. A check takes about two requests for each file, and keeps their ids in memory. It has not been timed on a large history.
