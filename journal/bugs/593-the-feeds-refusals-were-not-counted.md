# 593. No metric counted the feed's refusals

**Found by** a lead that followed the fix of bug 332.

**How it showed.** Consumers beyond their token's share got 503, which only `http_responses_total` showed, among all others.

**Cause.** The HTTP API refuses those by itself, so the node never sees them.

**Fix.** `feed_refusals_total`.

**Test.** `one_tokens_waiting_consumers_leave_room_for_anothers` and `a_few_long_cursors_use_up_their_tokens_share` read it.

**Cost.** One more series for each node.

**What was tried.** To add them to `refusals_total` lost on paper. A token with only `feed` could then fire `PaymentsRefused` and make the status critical, with no payment refused.
