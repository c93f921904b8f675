# 2055. `/readyz` passed while the followers were parted

**Found by** independent testing of the operator's tools, on `0765af22`. It broke promise 29. **Fixed.**

**How it showed.** With a cut between two followers, `/readyz` and status passed, and the leader's loss stopped the shard.

**Cause.** Only the leader's links were tried.

**Fix.** The census and status try the links from each voter to the others and to the scribes, and share [one rule](../decisions/readiness.md#one-rule-for-survival).

**Tests.** `status_and_readyz_see_a_cut_between_followers` has real processes. `crates/sim/tests/suite/survival.rs` fails with the planted bug `census-tries-only-the-leaders-links`.

**Cost.** A census and a survey make up to ten more calls for each set of six nodes, and open connections from followers to scribes. A cut between any two nodes of a shard now blocks a rolling restart. Status takes two seconds longer while there is one.
