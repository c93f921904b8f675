# 364. `AsyncClient.close` left transfers hanging

**Found by** independent testing of the packages, on real processes.

**How it showed.** After one shutdown in six, some transfers never ended.

**Cause.** A task that is cancelled before its first step runs no `finally`. An earlier `sleep(0)` only moved that window. The pool's count of dials had the same flaw.

**Fix.** `spawn` takes the clean-up as an argument, and runs it however the task ends.

**Test.** `a_transfer_that_begins_during_close_ends`.

**Cost.** None.

**What was tried.** Transfers that begin in each of five turns of the loop around `close`.
