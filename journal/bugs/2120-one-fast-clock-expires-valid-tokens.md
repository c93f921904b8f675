# 2120. One fast clock called valid tokens expired

**Found by** independent testing of the callers, on `0765af22`. It broke promises 18 and 30. **Fixed.**

**How it showed.** All nodes restarted, and one whose clock was two hours ahead came up first. It answered 401 to a token that had an hour left, and `changes --follow` ended for good.

**Cause.** A node with no checked date went by its own wall clock, so that no token could outlast that. But a refusal is final, and one clock proves nothing.

**Fix.** Only a date that the clocks have agreed on expires a token. If the node's own clock alone says so, the caller is told to try again, so the token still gets nothing.

**Cost.** A token that expired while its node was down gets 503 in place of 401 until the node has checked its clock, and keeps its connections for that long.

**What is left.** `POST /v1/tokens` and `token create` compare a new `expires_at` with the raw clock, to catch a mistyped date. A fast clock there refuses a good request, which changes nothing.

**Test.** `a_fast_clock_that_starts_first_calls_no_token_expired`, which was seen to fail without the fix.
