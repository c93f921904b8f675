# 360. A busy package never recovered from a short pause

**Found by** independent testing of the packages, on real processes.

**How it showed.** A minute after one node had paused for 3 s, 99% of payments still ended unknown. A burst did the same.

**Cause.** An attempt's 2 s included its wait in the client's own queue. It reached the head too late, closed a sound connection, and queued again.

**Fix.** A call is admitted before its attempts begin, and keeps its place for a round. While the oldest waiter has used half of its time, the newest goes first. Transfers, reads of history and other calls have a lane each.

**Test.** `backlog.py` and `connections.mjs` in the packages' tests, and `a_burst_of_reads_is_answered`.

**Cost.** TypeScript now has 256 calls under way in each lane at most. Python may have 768 in all, where it had 256.

**What was tried.** Two designs were weighed and not built. Plain LIFO starves some of many workers. Dropping calls that have little time left needs a threshold that suits every timeout.

**What is left.** The first case, a pause, passes. The burst still shows: 715 of 34,045 reads timed out on shared cores, where over half had. That was not traced.
A release build on busy cores later had 12,391 of 32,071 time out. A test against a pretend node, `5116fcbe`, showed it in none of six runs, and was removed. So this part has no test.
