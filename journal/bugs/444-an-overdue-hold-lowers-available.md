# 444. An overdue hold still lowers `available`

**Found by** an independent reading of the known limits.

**How it shows.** A hold from just before an outage is counted in `held` after its date.

**Cause.** Its timer has lost the outage, as in bug 260.

**Fix.** That of [bug 260](260-a-new-hold-outlasts-an-outage.md). A hold that still has a timer is open, and is counted.

**Test.** `a_hold_that_fell_due_in_an_outage_does_not_lower_what_is_available`, in place of the expected failure.
