# 1790. A standby of a rehearsal says that it is ready, and its switch-over suspends the rehearsal and then dies

**No data is lost, and the rehearsal does not become the live ledger.** But `standby status` passes though no promotion can work, and a rehearsal is where an operator would first try one.

Build ee4f16ed, unchanged. `standby switch` suspends the rehearsal. The standby tries six times and exits, and the command had not ended after 90 s. Killed then, it leaves the rehearsal suspended. Control: the same steps work on a live cluster.
A cure: refuse a rehearsal in `standby follow`.

**Found by** independent testing on real processes. **Fixed:** `standby follow` ends with that reason at its first cut. The test is `a_rehearsal_gets_no_standby`.
