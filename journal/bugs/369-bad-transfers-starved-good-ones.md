# 369. A few malformed transfers made good ones end unknown

**Found by** independent testing of the packages, on real processes.

**How it showed.** With one bad transfer in 25, up to 7,643 of 28,800 good ones ran out of time.

**Cause.** The packages halved a refused batch, so each good transfer was sent and charged about ten times.

**Fix.** The refusal has `places`, which names all that are malformed, or all that are forbidden. Those are sent alone. Halving remains for a refusal that names none.

**Test.** `bad_transfers_cost_the_others_no_search`. It was not seen to fail without the fix.

**Cost.** A node reads a malformed batch to its end.

**What was tried.** To use the one place that `detail` names was not built: 40 bad transfers would take 40 attempts.
