# 2077. A cancelled Python task could make no call

**Found by** independent testing of the callers, on `0765af22`, [with several of its kind](2071-callers-that-wait.md). **Fixed.**

**How it showed.** On Python 3.11.2, a call in a cancelled task raised `CancelledError`, though it paid.

**Cause.** That version's `asyncio.timeout` does so.

**Fix.** A wrapper counts the earlier cancellations.

**Test.** `a_cancelled_task_may_make_calls_while_it_cleans_up`.
