# 2057. The chart restarted a pod while a zone was down

**Found by** independent testing of ordinary use, on `0765af22`. **Fixed.**

**How it showed.** `helm upgrade` deleted a pod while a zone was down, and payments stopped.

**Cause.** A parallel set replaces its highest outdated pod without looking at the others, and no disruption budget applies.

**Fix.** `OnDelete`. `deploy/restart-pods` evicts, so the budget decides.

**Tests.** Those of `crates/pennyrail/tests/clients/chart.rs`. [The decision](../decisions/helm-chart.md) says what has not been run.

**Cost.** An upgrade takes a second command, which needs `jq`.
