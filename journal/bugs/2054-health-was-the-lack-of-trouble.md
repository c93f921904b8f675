# 2054, 2055 and 2411. Health meant that no trouble had been recorded

**Found by** independent testing of the operator's tools, on `0765af22`, and 2411 by the new seeds. They broke promise 29. **Fixed.**

| bug | how it showed | cause |
| --- | --- | --- |
| 2054 | A rolling restart gave each node a silent store. Each was ready after a second, and payments stopped with the third. | "Not tried yet" and "works" were both `None`. |
| 2055 | With a cut between two followers, `/readyz` and status passed, and the leader's loss stopped the shard. | Only the leader's links were tried. |
| 2411 | Status said that a zone's loss would stop nothing, though one of the two voters that were left had a silent store. If that one won, the shard waited until its store had timed out. | The rule asked that any survivor reach the archive. 17 seeds of 1,500 showed it. |

**Fix.** A node's archive is `Untried`, `Works` or `Fails`. The census and status try the links from each voter to the others and to the scribes, and share [one rule](../decisions/readiness.md#one-rule-for-survival).
Status looks again after a second, and calls a shard that still has no leader critical.

**Tests.** `crates/sim/tests/suite/survival.rs` stops whatever is said to be dispensable, and demands a payment. The planted bugs are `census-tries-only-the-leaders-links` and `an-untried-archive-passes-for-a-working-one`. `status_and_readyz_see_a_cut_between_followers` has real processes.

**Cost.** A census and a survey make up to ten more calls for each set of six nodes, and open connections from followers to scribes. A cut between any two nodes of a shard now blocks a rolling restart. Status takes two seconds longer while there is one.
