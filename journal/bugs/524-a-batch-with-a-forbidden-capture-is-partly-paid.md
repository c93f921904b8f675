# 524. A batch with a forbidden capture is partly paid

**Found by** independent testing of the fix of bug 337.

**How it showed.** The batch got 200, with the outcomes 201 and 403, where the guide said that it gets 403 as a whole. Each outcome was true. The script is `scripts/batches/524.py`.

**Cause.** Only the hold's shard knows its amount, and by then the batch's other transfers are on their way.

**Fix.** The guide was mended, not the code. A batch is not atomic, and to read every hold first would still race with its opening. Before that fix such a capture was paid.

**Cost.** None.

**Test.** `a_gate_closes_no_hold_above_its_largest_amount` covers the refusal.
