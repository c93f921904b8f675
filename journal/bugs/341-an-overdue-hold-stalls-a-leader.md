# 341. One overdue hold stalls a new leader for seconds

**Found by** independent testing of the engine.

**How it showed.** A hold expired during a failover while its payer had 30,000 payments waiting. One pass of the event loop took up to 4.6 s.

**Cause.** Each of those payments walked all unapplied commands twice.

**Fix.** `proposals/unapplied.rs` keeps sums for each account, only while they are asked for. Keeping them always lost on paper, since every payment would pay for it. So did sums for one payer at a time, which are quadratic again among many payers.

**Cost.** A duplicate or an unaffordable payment now counts among those ahead, so such a payer may get one more "try again".

**Tests.** `a_payer_with_an_overdue_hold_is_judged_in_constant_time_however_long_the_queue` judged 22,726 of 200,000 payments in 20 s without the fix.
