# 144. An overdue hold was captured, and got a payment rejected

**How it showed.** With every clock right, three nodes were down for 8 s while two holds of 2 s fell due. Seven seconds after `expires_at` one was captured, and the other got a payment a final `insufficient_funds`.

**The cause.** A node trusted no time for 3 s after its start, and served meanwhile. More generally, every rule that made a hold late also let it decide outcomes.

**The fix.** One check of the clocks [carries the count over the outage](../decisions/counting-time.md). And while a hold may be overdue, the leader answers "try again" to its capture, and to any payment or hold that could need its money or its place,
counting the payer's requests that are ahead in the log. The rule is at the leader, so it holds in format 3 too. A request that arrived before `expires_at` may still be decided by the hold.

**The tests** are `a_hold_that_fell_due_in_an_outage_is_not_captured_and_gets_no_payment_rejected` and `a_hold_that_fell_due_while_every_machine_was_suspended_is_not_captured`.

**What it cost.** After all clocks have leapt past a hold's date it cannot be captured, though it stays open, since a pause looks the same. After a step of the wall clocks alone it can, until the kept time follows the step.
