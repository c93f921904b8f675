# 2142. A late listing stops the standby

**Found by** independent testing of the operator's tools, on `0765af22`.

**How it showed.** With listings 2.5 s late, the standby kept saying that the primary's archive was not the live one.

**Cause.** It compared the newest listed waybill with the newest that it had read by name.

**Fix.** It reads that one by name before the verdict.

**Tests.** `a_standby_keeps_up_with_a_primary_whose_bucket_lists_late`.

**Cost.** None.
