# 650. The seeds' operator misses a tie of the clocks

**Found by** the simulator's `witnessed-leaps`. It is a fault of the test.

**How it showed.** Seed 56113 was stuck, and had taken another course by the time that it was traced. On `8671ccd4`, seeds 56332 and 56543 of the 600 around it ended with an account that "cannot pay". Later, seed 37 had a consumer that never caught up.

**Cause.** Every node's clocks had leapt, and the store's had not. A node that leapt first cannot tell that from a pause, so it is [tied until its clock is set](../../docs/concepts/clocks.md#tied-clocks), and its status says so.
The operator looked at status only while the cluster settled. If no call was open at that node's shards then, nobody set its clock.

**Fix.** The operator also looks once one of the last payments, or a consumer, has waited for 5 s. It undoes only leaps that the store lacks, so a tie of right clocks still fails a seed. The manual now says that a tie holds up the feed.

**Test.** Seed 37 is among those of `clocks_that_leap_in_turn_get_no_overdue_hold_captured`, which failed without it.
