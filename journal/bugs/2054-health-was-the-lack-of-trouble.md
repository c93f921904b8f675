# 2054 and 2411. Health meant that no trouble had been recorded

**Found by** independent testing of the operator's tools, on `0765af22`, and 2411 by the new seeds. They broke promise 29, as did [2055](2055-readyz-passes-while-followers-are-parted.md), which shares their fix. **Fixed.**

| bug | how it showed | cause |
| --- | --- | --- |
| 2054 | A rolling restart gave each node a silent store. Each was ready after a second, and payments stopped with the third. | "Not tried yet" and "works" were both `None`. |
| 2411 | Status said that a zone's loss would stop nothing, though one of the two voters that were left had a silent store. If that one won, the shard waited until its store had timed out. | The rule asked that any survivor reach the archive. 17 seeds of 1,500 showed it. |

**Fix.** A node's archive is `Untried`, `Works` or `Fails`. The census and status try the links from each voter to the others and to the scribes, and share [one rule](../decisions/readiness.md#one-rule-for-survival).
Status looks again after a second, and calls a shard that still has no leader critical.

**Tests.** `crates/sim/tests/suite/survival.rs` stops whatever is said to be dispensable, and demands a payment. The planted bug is `an-untried-archive-passes-for-a-working-one`.

**Cost.** That of bug 2055.
