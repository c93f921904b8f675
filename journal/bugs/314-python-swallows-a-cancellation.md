# 314. On Python 3.11 a cancelled task went on

**Found by** independent testing of the packages, on real processes.

**How it showed.** One cancelled task in seven made new payments.

**Cause.** `asyncio.wait_for` swallows a cancellation that comes together with its result.

**Fix.** `asyncio.timeout`, as everywhere else in the package.

**Test.** `a_task_that_is_cancelled_as_it_is_handed_a_connection_stops`.

**Cost.** None.

**What was tried.** Cancelling 200 calls at once, while they wait for connections.
