# 525. Credits jam a narrow link after their sender's failover

**Found by** independent testing of the fix of bug 340.

**How it showed.** The senders' leader died as the outage ended, and the backlog lasted 20 s or more in 7 runs of 8. The script is `scripts/repair/525.py`.

**Cause.** A new leader began with deliveries of the full size.

**Fix.** Deliveries begin at 128 receipts, and grow by a quarter with each that is credited.

**Cost.** A new queue takes 16 round trips to reach the full size.

**Test.** `a_backlog_of_credits_settles_over_a_narrow_link_from_a_new_leader`.
