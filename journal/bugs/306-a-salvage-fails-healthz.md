# 306. A salvage made every survivor fail `/healthz`

**Found by** independent testing of the operator's tools.

**How it showed.** All survivors answered 409 before the backup existed.

**Cause.** The probe asked for the status, which a halted node refuses.

**Fix.** It then takes the status from the salvage's survey.

**Test.** `a_salvage_under_load_keeps_what_healthy_shards_confirm_and_its_lost_nodes_cannot_spend`. The first case no longer shows the bug.

**Cost.** None.

**What was tried.** A node whose volume is not mounted still fails the probe, since it has not joined. The new tests were not run without the fix, and no independent test has attacked it yet.
