# 2058. A new key for the store never rolled out

**Found by** independent testing of ordinary use, on `0765af22`. **Fixed.**

**How it showed.** After a change of the store's key in the chart, the rolling update stopped at its first pod.

**Cause.** The first new pod is unready until the old ones reach the archive.

**Fix.** [The chart restarts no pod by itself](2057-the-chart-restarts-a-second-pod.md), and `deploy/restart-pods --without-archive` goes by status.

**Test.** `deploy/rehearse.py`, which `crates/pennyrail/tests/clients/chart.rs` runs. [The decision](../decisions/helm-chart.md) says what has not been run.

**Cost.** None beyond that of bug 2057.
