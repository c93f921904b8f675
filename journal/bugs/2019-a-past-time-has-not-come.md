# 2019. A past time was refused as not having come

**Found by** independent testing of a transit wallet's day, on `0765af22`. **Fixed.**

**How it showed.** All nodes were paused for 12 s, and the store then hung. A balance at a time 4 s ago got 400, which callers do not retry.

**Cause.** The shard took its present for the clock, and that stands still while no entry can be dated.

**Fix.** The shard says only that it has not reached the time. The node refuses it if it is over 3 s beyond the latest date that a right clock may show, and otherwise says "try again".

**Cost.** While a node has no date, a time that really is to come also gets "try again".

**Test.** `a_time_that_passed_in_a_pause_of_all_nodes_is_not_refused_and_a_future_one_is`, in the simulator, which was seen to fail without the fix.
