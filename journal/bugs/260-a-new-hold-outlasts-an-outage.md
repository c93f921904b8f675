# 260. A hold from just before an outage keeps its payer waiting afterwards

**Fixed**, as the end of this file says. It cost a wait, and no answer was wrong.

**Found by** seed 9101421, on a commit that was never on `main`. The seed has since taken another course.

**How it showed.** A payment took 1.18 s just after its leader was paused, and was owed an answer in 1 s. The new leader answered `Crowded` five times.
It was first taken for a lost delivery, and then for a slow failover. The election took about 0.2 s.

| time | what happened |
| --- | --- |
| 8.32 | The payer opens a hold of 89 for one second. |
| 8.37 | Every node loses power, before any check of the clocks has confirmed the hold's date. |
| 10.02 | The shard has a leader again. It is paused at 10.15. |
| 10.36 | The payer sends 69, which needs the hold's money, to the next leader. |
| 11.27 | A read shows the hold still open. By 11.39 it is closed. |
| 11.54 | The caller's next attempt is paid. |

**Cause.** Every hold is opened with a timer, since its leader may have been frozen with its clocks and dated it too early. Only a check of the clocks by a leader that has counted the hold's age can confirm the date.
After an outage nobody can tell a date that was early from time that has passed, so the timer counts the whole lifetime. Until then the hold is overdue, and a payment that needs its money gets "try again".
The simulator's judge of waits knows nothing of holds, so it fails such a seed. It was left as it is.

**Why it stayed open.** To close the hold by its date could cut it short, and to reject the payment would let an overdue hold decide an outcome. Promise 25 forbids both.
To confirm the date before answering would make every opening wait for a check of the clocks.

**Test.** `known_bug_260_a_hold_from_just_before_an_outage_keeps_no_payment_waiting`, which also shows that a release ends the wait. With a hold that is two seconds old the same story passes.
[Bug 261](261-a-new-hold-is-overdue-after-a-restore.md) and [bug 262](262-a-new-hold-is-overdue-after-a-wrong-start.md) come from the same timer.

**Fix.** An opening waits for a check of the clocks that began after it came, and its hold then needs no timer. That costs a round trip, and six questions for each batch of openings.
[The decision](../decisions/the-stores-clock.md) has the other options. The test is no longer expected to fail. If no majority answers, [bug 445](445-a-hold-from-a-minority-outlasts-an-outage.md) is left.
