# 340. Resent credits jam a narrow link

**Found by** independent testing of the engine, on `158f405f`.

**How it showed.** A merchant's shard was out for 20 s behind links of 10 Mbit/s. Over half of its credits were still missing 75 s later.

**Cause.** Eight deliveries of 4,096 receipts took longer to cross than their calls lasted. Each timeout sent them all again, behind their own copies. Only `Crowded` made deliveries smaller.

**Fix.** Every failure of a delivery halves the next.

**Cost.** After a long outage deliveries begin at 8 receipts, and take 28 round trips to regain their full size.

**Test.** `a_backlog_of_credits_settles_over_a_narrow_link`. Without the fix its backlog grows from 10,400 to 14,900 in ten seconds.

**Not built.** Shrinking deliveries that are answered late would keep the link's queue shorter. It would also starve a shard whose disk is always that slow.
