# 76. Splits slowed to a crawl on a node that led hundreds of shards

**Found by** a test that CI runs.

**How it showed.** `dashboard::each_of_a_thousand_shards_is_large_enough_to_click` splits one node's keys into 1,000 shards under load, and allows each round of splits a minute. On `b1216dc7` its last round
did not end in time, in CI and again on quiet cores. Each 64 splits took longer than the 64 before: 2, 3, 4, 8 and then 11 s. `b542a5d6` passed in one run; we did not find which later change tipped it.

**Cause.** At every handoff each leader looked up every one of its receipt queues in the new layout. A leader gains a queue for each shard that it pays, so the slower the round went, the more each split cost.

**Fix.** A leader compares the two layouts, and drops only the queues of the prefixes that have gone. It keeps the same queues as before. Each 64 splits now take about 3 s to the end.

**Test.** That test, which is unchanged. **Cost.** None.

**What was tried to break it.** By reading, the same queues are dropped as before. On real processes, a cluster of about 30 shards split and merged through 10,000 transfer requests while its nodes were paused in turn, and every credit arrived once.
