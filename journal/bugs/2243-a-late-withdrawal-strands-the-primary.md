# 2243. A late withdrawal leaves the primary suspended

**Found by** an independent attack on the fixes of the standby. `0765af22` has it too.

**How it showed.** The withdrawal of an earlier switch-over arrived just after a second had been killed. Nobody resumed the primary.

**Cause.** The standby's duty to resume was only in the order, which the withdrawal replaced.

**Fix.** Reading such an order now makes a loose end, as a promotion does. That is in every report until it has been called off. So the standby has one way to undo, and writes no order itself.

**Test.** `a_late_withdrawal_leaves_no_primary_suspended`.

**Cost.** A switch-over that is called off gets a second link from the standby.
