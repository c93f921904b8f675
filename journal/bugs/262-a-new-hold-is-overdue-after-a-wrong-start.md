# 262. A new hold is overdue for ten minutes after every node has started with its clock ahead

**Fixed**, as the end of this file says. It cost a wait, and no answer was wrong.

**Found by** `sim trace --faults upgrade 668`, on `56b13ebd`.

**How it showed.** An account had eight open holds of one hour, which is the limit. The opening of a ninth got `Crowded` for all 30 s of the calm, and no rejection.

**Cause.** Under 0.1 s after the eight were opened, a bad time server set every clock eight years ahead. Every node then restarted, so the nodes took that time for right, and kept it.
The clocks were set right three seconds later, but the kept time follows a step back only after ten minutes. The holds still had [the timers of their openings](260-a-new-hold-outlasts-an-outage.md), which kept them from being closed early.
A print at the refusal showed the standing `SteppedBack`, a kept time eight years ahead, and eight timers at 29 of 3,600 s. So all eight were overdue, and the ninth needed the place of one.

**Why it stayed open.** The nodes cannot tell which of the two times is the wrong one. If it is the earlier, the holds are truly overdue, and promise 25 lets them get nothing rejected.

**Test.** `known_bug_262_a_hold_from_just_before_a_restart_with_clocks_ahead_keeps_no_payment_waiting`, which also shows that a release ends the wait.

**Fix.** The hold has no timer, and [the store's clock](../decisions/the-stores-clock.md) refutes the wrong start. The test now wants the hold to be whole, and the payment to be rejected at once.
