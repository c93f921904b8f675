# 494. `PaymentsRefused` pages for one burst if the node then stops

**Found by** independent testing of the fix of [391](391-alerts-that-never-fire.md), which caused it. No release has it.

**How it showed.** A node refused about 45 calls a second for 12 s, and was killed. The alert was firing 200 s later.

**Cause.** The fallback on the last two samples repeated a dead target's for five minutes.

**Fix.** It counts only a series that is still scraped.

**Cost.** None.

**Tests.** "a node stops just after a burst of refusals" in `docs/guides/alerts.test.yml`, which fails without the fix.
