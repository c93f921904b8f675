# 2241. A slow fence lets a promotion lose much

**Found by** an independent attack on the fixes of the standby. No release had it in this form.

**How it showed.** The standby lost the primary's bucket while its writes to the fence stalled. The promotion then lost 50 s of payments, with no `--despite-gap`.

**Cause.** The fix of bug 1788 suspends the primary first. It judged the gap only before that, however long the suspension took.

**Fix.** Without a last cut, the gap is judged again from fresh signs. The promotion is then refused, and the primary resumed.

**Test.** `a_promotion_whose_suspension_has_stalled_*`.

**Cost.** A few reads.
