# 105. A request that had taken effect was told that its body had not arrived

**Found by** a reader of the code, and then shown on real processes.

**How it showed.** A batch's body arrived 19.5 s after its head, while its shard's followers were paused for a moment. The answer was 408 `body_incomplete`, and the transfer was paid (G13, D9).
A caller who believes that answer may pay again under another key. A refill or an order that took 20 s got the same answer.

**Cause.** One timer of 20 s covered both the body and its handler, and always blamed the body.

**The fix** is in `crates/http/src/timeouts.rs`. The body has its own 20 s, and only that timer gives a 408. A request is cut short after 25 s, with a 503: `outcome_unknown` for a transfer, a batch or a hold, and `unavailable` for the rest.

**The tests** are `only_a_request_whose_body_is_missing_gets_a_408` in `crates/pennyrail/tests/processes/limits.rs`, which fails without the fix, and `a_handler_that_is_cut_short_has_an_unknown_outcome` beside the fix.
In the first case the batch now gets its outcome.

**What it cost.** A request can hold its connection for 5 s longer.

**What was tried to break it.** Another tester sent 11 kinds of request with a missing body, a late one, and a late one while the node's peers were paused. Only missing bodies got 408.
