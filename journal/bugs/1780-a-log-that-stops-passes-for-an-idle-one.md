# 1780 and 1781. A log that stops passes for an idle one

**Found by** an attack on real processes. No release had it.

**How it shows.** The first shard is down, nodes cannot write the archive, or the archive has been moved (1781). The primary serves on for 40 s. `standby status` passes, and `promote --yes` loses all 361 to 385 later payments without `--despite-gap`. The time that it printed was true.

**Cause.** A gap was measured only in the log, and in these cases the log just ends, as an idle ledger's does.

| cure | verdict |
| --- | --- |
| A heartbeat in the archive, whose silence is a gap | Every ordinary loss of all nodes would then need `--despite-gap`, and scripts would always give it. |
| **Nodes that hold a lease leave a sign at the fence every 5 s, with what they know of the log** | The fence is outside the region, so the signs end exactly when the serving does. It also covers a standby that is cut off from the primary's bucket. |

**Fixed** so. The standby judges the gap again once it has reached the fence, whatever its command was told. It costs a write every 5 s for each node that looks. So only a fence with a second place gets signs, and `standby status` fails without one. A gap of under about 20 s can still pass.

**Test.** `a_log_that_just_ends_while_the_primary_serves_is_a_gap_and_an_idle_one_is_none`.
