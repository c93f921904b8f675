# 653. A new timer forgets a hold's deadline

**Found by** independent testing of the fix of bug 464, on real processes (`scripts/lease/second_timer.py`). `158f405f` has it too.

**How it showed.** A hold was opened after a pause or a step of all nodes, and every clock then stepped ahead twice, the store's too. A hold of 45 s closed after 16.

**Cause.** Once the nodes had followed the first step, the hold's timer became a deadline beyond `expires_at`. The second step gave it a new timer, which counted only to `expires_at`. Two of the three callers of `time_left` passed that date.

**Fix.** `time_left` takes the hold, and reads the deadline itself. The lifetime still bounds it. It costs nothing, and needs no upgrade.

**Test.** `a_new_timer_counts_to_the_deadline_*` failed without the fix.

**What was tried against it.** The tester's random mix of leaps, pauses and restarts had closed a hold early in 3 runs of 6. With the fix, none of about 200 holds in six runs was early.
In one run before the fix and one after it, a node that restarted after such leaps, while the store was away, was tied until the store was back. That wait was not traced.
