# 360. A busy package never recovered from a short pause

**Found by** independent testing of the packages, on real processes.

**How it showed.** A minute after one node had paused for 3 s, 99% of payments still ended unknown. A burst did the same.

**Cause.** An attempt's 2 s included its wait in the client's own queue. It reached the head too late, closed a sound connection, and queued again.

**Fix.** A call is admitted before its attempts begin, and keeps its place for a round. While the oldest waiter has used half of its time, the newest goes first. Transfers, reads of history and other calls have a lane each.

**Test.** `backlog.py` and `connections.mjs` in the packages' tests, and `a_burst_of_reads_is_answered`.

**Cost.** TypeScript now has 256 calls under way in each lane at most. Python may have 768 in all, where it had 256.

**What was tried.** Two designs were weighed and not built. Plain LIFO starves some of many workers. Dropping calls that have little time left needs a threshold that suits every timeout.

## The burst

After that fix, a burst still had from 179 to 12,391 reads time out. A test against a pretend node, `5116fcbe`, showed it in none of six runs, and was removed.

**Cause.** Counting dials, and the garbage collector's time, showed it. To start 18,000 tasks held the loop for over 2 s, nearly all of it in the collector. The first 200 requests then met their answers and their deadlines in one turn, and the deadline won.
So the client closed every connection, took the node for silent, and spent 3 s on handshakes. Any program that blocked its loop for 2 s did the same, and so did TypeScript, where timers run before reads.

**Fix.** An attempt reads what has come before it gives up. A waiting call is one future and one timer, without a coroutine and a `Timeout` around them.
With the first change alone, the burst took 9.5 and 10.7 s. With both it took 7.2, 7.7 and 8.2 s, with 56 dials in place of about 300, and no failure. The cores were busy.

**Tests.** `an_answer_counts_if_it_came_while_the_loop_was_busy`, and its like in `connections.mjs`. Each failed without its fix. No test in CI makes the burst itself.

**Cost.** A timeout comes one turn of the loop later.
