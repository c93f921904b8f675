# 2007. A leader whose log begins after the trail's tip stops whole cuts

**Found by** independent testing of handoffs, on `0765af22`. It breaks promise 40.

**How it showed.** A follower restarted while the archive was away for 3 s, and then took the lead. Waybills went on, but none was whole, and a roll lost 25 s of payments. It showed in 3 runs of 3, and then in 1 of 9.

**Cause.** Only a follower could continue the trail. It shipped all that it had applied, which under load is not where the leader's cut is. And each poll made a replica that was beyond the tip drop all that it had applied, so the leader was beyond the next tip too.

**Fix.** A replica drops the entries beyond a gap only once a fresh base has been ordered. That works in format 6, where one cut is lost. In format 7 a follower is also told where the cut is, so none is.

**Tests.** `whole_cuts_go_on_under_a_leader_whose_log_begins_after_the_trails_tip`. Before the fix 17 of its 21 waybills were not whole. It needs a payment each millisecond, and a checkpoint just before the restart. The seeds had demanded a whole cut only once all was calm. Those with one fault at a time now demand that each payment is in one within 5 s, if their replicas keep a megabyte of log.

**Cost.** A replica beyond a gap keeps its entries for one more round, within the same budget.
