# 2054 to 2063. Probes, the chart and tools that say too little, or too much

**Found by** independent testing of the operator's tools, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

| bug | how it shows | cause |
| --- | --- | --- |
| 2054 | `/readyz` passes before a restarted node has tried the archive, so a rolling restart with a wrong setting stops payments. | No recorded trouble is taken for health. |
| 2055 | `/readyz` and status pass while the followers cannot reach each other. | Only the leader's links are tried. |
| 2056 | No alert fires while payments are paused. | The rule lacks the reason `paused`, which used to be counted as `crowded`. |
| 2057 | `helm upgrade` restarts a pod while a zone is down. | A parallel set replaces its highest pod without looking at the others. |
| 2058 | A new key for the store never rolls out. | The first new pod is unready until the old ones reach the archive. |
| 2059 | `found` cannot be set late, three pods without volumes cannot leave, a pod that is scaled up again is never ready, no pod listens on loopback, and some values are misread. | Each is a line of the chart. It has no schema of its values. |
| 2061 | Deletes that the store denies are reported as an outage. | S3 answers 200, with an error for each key. |
| 2062 | `rebuild` can exit with 1 though all is well, and `upgrade` with 0 though no node has a newer format. `balances --json` prints CSV, and takes an unknown currency. | |
| 2063 | The dashboard shows a stopped node as well for 20 s, and has twelve lesser faults. | It marks trouble only once a call has failed. |
