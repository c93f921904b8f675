# 261. A hold from just before a backup keeps its payer waiting after a restore

**Fixed**, as the end of this file says. It cost a wait, and no answer was wrong.

**Found by** `sim trace --faults disaster 158`, on `56b13ebd`.

**How it showed.** In the restored cluster, the capture of a hold of one hour got `Crowded` for all 30 s of the calm. A brief step of every clock in that cluster was blamed at first, wrongly.

**Cause.** The backup was taken half a second after the hold was opened, so the hold still had [the timer of its opening](260-a-new-hold-outlasts-an-outage.md).
The simulator then moved the date on by 2.65 days, to retry an early key, and restored. A print at the refusal showed a confirmed time, a date that had passed by 2.6 days, and a timer at 31 of 3,600 s.
So the hold was overdue, and would have been for the rest of the hour.

**Why it stayed open.** For the reasons of bug 260: nothing in the backup shows that the hold's date was right.

**Test.** `known_bug_261_a_hold_from_just_before_a_backup_keeps_no_payment_waiting_after_a_restore`, which also shows that a release ends the wait. With a hold that is two seconds old the same story passes.

**Fix.** That of bug 260. The test is no longer expected to fail.
