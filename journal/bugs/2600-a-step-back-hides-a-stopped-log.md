# 2600, 2661 and the rest of 2377. A step back of all clocks hid a standby's gap

**Found by** independent testing of the standby, which left both as leads. **Fixed,** but for the seconds after a restart.

**How they showed.** `promote` went ahead without `--despite-gap`, though the primary had served for over 20 s beyond the cut. The time that it named was right.

| bug | after the step | cause |
| --- | --- | --- |
| 2377 | The log does not reach the standby. | Only dates and the number of waybills measured the gap. A quiet ledger writes 16 waybills in any length of time. |
| 2600 | The log stops, as when a shard is down. | Of `leases/shipping` and `leases/serving`, the later date counted. That stayed the last sign from before the step, so a gap of any length was hidden for as long as the step. |
| 2600 | An idle ledger's log stops later. | Signs were compared with the cut's own date, which was from before the step. |

**Fix.** Nodes count by their monotonic clocks, and a standby takes the longer of that and the dates.

- A sign under `leases/shipping` also says which waybill its node had heard of 15 s before. If the standby lacks that one, it has a gap.
- A node with no cover reads `leases/shipping`, and counts on from its date. After 10 s it stores that count in `leases/stalled`, with the date that it began from. So a restart goes on from there, and the next sign under `leases/shipping` voids it.
- A sign that names a waybill beyond the cut, and is dated before the cut, is a gap whatever its node has counted.
- Two covers are ordered by their waybills. A promotion that waits long for the fence judges its backup in the same way.

| option | verdict |
| --- | --- |
| The standby counts for how long signs have changed. | It forgets that at a restart, and sees nothing while it cannot read the fence. |
| A sign's date never falls. | A clock that was once a day ahead would feign a gap for a day, which was bug 2376. |
| Each node notes the steps that it sees. | Nodes see one step at different moments, and a node that restarts sees none. |
| The count goes in `leases/serving`. | A node that restarts would overwrite it, or its first lease would wait for a read. |

**On real processes,** with every clock set back an hour, a promotion lost 468 payments of 50 s without `--despite-gap` on `9d20bb0e`. With the fix it is refused.

**Tests.** `a_few_waybills_that_the_standby_lacks_*` and `a_log_that_has_stopped_is_a_gap_*`, with steps of 10 s to an hour. Both fail without the fix. They run the real signer and reader on simulated buckets.

**Cost.** The standby reads one more object at each place. A node with no cover reads two and writes one every 5 s, and no lease waits for that. The objects are JSON, so there is no new format. With right clocks no count exceeds the dates.

**What is left,** by reading. A node of 0.3.0 counts nothing. Nor has a node that has just started, so for 15 s a step of about the gap's own length can hide under 16 waybills, if that node signs last. `known_bug_2600_*` shows that.

## 2661. A node that took charge made an old cut new

**Found by** independent testing of that fix, on real processes. It had the same loss: all 275 payments of a minute. `9d20bb0e` has it too. **Fixed.**

**Cause.** While the log cannot be written, the first shard's nodes take charge in turn. Each read the newest waybill, and took its cut's age from dates, which after a step back gave zero. Its polls then told every node that the log was kept up, so none counted a stall. The test above gave its signer the covers, and so could not see that.

**Fix.** Such a node keeps the age that the last poll has told of that cut, if that is greater. A second reading found that one restart was enough to undo this, since that node has had no poll. So the age of a cut that is dated ahead of its clock is unknown to it, and its polls leave the other nodes' counts alone.
Once the clocks have passed the cut's date again, a restarted node goes by the dates, which are short by the step. That part was not tried on real processes.

**Test.** `a_node_that_takes_charge_keeps_the_age_of_a_cut_*`. **Cost.** None.
