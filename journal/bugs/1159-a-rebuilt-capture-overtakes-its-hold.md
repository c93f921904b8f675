# 1159. A hold whose capture was rebuilt opened again, and was captured twice

**Found by** independent testing.

**How it showed.** The capture's answer was lost, so the list had the hold as open. The gate's retry came first, and was a replay with no hold to end. The hold was then reinstated, and stayed open.

**Cause.** Only a reinstated capture waited for its hold's opening.

**Fix.** During the pause, the retry of a rebuilt capture gets 503 until its hold is open or has been. The leader decides that, since an opening is never undone, so no log changes its meaning.

A 409 lost, because a caller would stop retrying a payment that has been made. Using up the hold's key lost, because the hold's own retry would get a conflict.

**What is left.** No credit shows a hold. So if the capture's caller does not retry before another capture comes, or the hold is sent again only after the pause and after that retry, it can still be captured again.

**The test** is `the_retry_of_a_rebuilt_capture_waits_*`.
