# 424. Without one file, a salvage rebuilds a quiet shard's old payment

**Found by** independent testing of the fix of bug 422.

**How it showed.** The survivor had a purchase of 100 with a fee of 2, from 11 seconds before the loss, and its file was missing. It was rebuilt as the fee alone, its retry got `idempotency_conflict`, and the guide's remedy left the seller with 200.

**Cause.** The fix of 422 compared the credit's date with the window's start, which is early on purpose: it lies before the median of the last 15 keys.

**What failed.** 6d3adcf0 compared it with the survivor's committed present, less 5 seconds. An idle shard commits nothing, so the script still failed.

**Fix.** A debit that an unreadable file may hold is never rebuilt, and its key is left undecided. No date is compared. [The decision](../decisions/gaps-in-history.md) has the cost.

**The test** is `a_missing_file_gives_a_surviving_payment_no_second_outcome_and_a_lost_one_no_second_credit`. The first script is `quiet_shard.py` in `scripts/salvage`.
