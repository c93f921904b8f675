# 1930. A rebuilt capture conflicts with the salvage's own report of it

**Found by** the last sweep, on `fbaa00f3`, in 3 seeds of 14,040: `finding-salvage` 70000211, and `unarchived-salvage` 70000264 and 70000290.

**How it showed.** The judge sends each payment of the report again, and expects a replay. Three captures got `idempotency_conflict`.

**Cause.** All three had kept a rest of their hold. The judge sent them without `keep_rest`, which the ledger rightly refuses, and took their holds for released. But the report had only keys, accounts, amounts and fees, so an operator's resend would have conflicted too.

**Fix.** `Instruction::as_sent_again` gives a request that a rebuilt debit answers as a replay. The report prints its terms, and the judge sends the same.

**Tests.** The three seeds are in `the_seeds_that_once_failed_pass`, though a seed replays only on the same code. `a_rebuilt_payment_is_a_replay_as_the_report_has_it` does not depend on that.

**Cost.** None.
