# 377. Generated clients could not ask for a statement's period

**Found by** independent testing of the packages, on real processes.

**How it showed.** `since` got a 400.

**Cause.** The Python client writes an offset as `+0000`, and the Rust one puts spaces between the parts.

**Fix.** A node reads those forms too. A time still needs its offset.

**Test.** `a_time_may_have_any_offset_and_any_precision`. Its new cases were not run without the fix.

**Cost.** None.

**What was tried.** Spaces written as `%20` and as `+`.
