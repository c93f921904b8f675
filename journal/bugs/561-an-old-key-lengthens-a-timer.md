# 561. A hold with an old key is late by every jump

**Found by** the simulator: seed 52843 of `disaster`, on `e97f8844`. It cost time.

**How it showed.** Every clock stepped by months, to and fro. A hold of 2 seconds, whose key was 250 days old, then kept its payer waiting although all clocks were right again.

**Cause.** A hold that may be older than a jump gets a timer for the sum of the jumps. The documents bound that by its lifetime, but the code bounded it by the age of its key.

**Fix.** It is bounded by the date in the record of the opening.

**What is left.** An open hold does not keep its lifetime. So once the shard has forgotten that record, after about a minute, the key's date is the bound again. Releasing the hold ends the wait.

**Test.** `a_hold_with_an_old_key_is_timed_*` failed without the fix.
