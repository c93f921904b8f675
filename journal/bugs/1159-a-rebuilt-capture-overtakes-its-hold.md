# 1159. A hold whose capture was rebuilt opened again, and was captured twice

**Found by** independent testing.

**How it showed.** The capture's answer was lost, so the list had the hold as open. The gate's retry came first, and was a replay with no hold to end. The hold was then reinstated, and stayed open.

**Cause.** Only a reinstated capture waited for its hold's opening.

**Fix.** During the pause, the retry of a rebuilt capture gets 503 until its hold is open or has been. The leader decides that, since an opening is never undone, so no log changes its meaning.

A 409 lost, because a caller would stop retrying a payment that has been made. Using up the hold's key lost, because the hold's own retry would get a conflict.

**What is left.** No credit shows a hold. So if the capture's caller does not retry before another capture comes, or the hold is sent again only after the pause and after that retry, it can still be captured again.

**The test** is `the_retry_of_a_rebuilt_capture_waits_*`.

## The rest, in format 6

**Fixed.** A capture's credits now have a breakdown, whose `Traces` name the hold and what its opening asked for. The salvage ends that hold before it funds the debit, so the loss account no longer advances money that was only held. If the opening was lost too, it records that first, so a duplicate is a replay.

| option for a lost opening | verdict |
| --- | --- |
| The credit has the opening's amount and lifetime, from the record that the shard remembers | **Chosen.** It needs no new state. A forgotten opening is in the archive, and if that lacks it the key is left undecided. |
| An open hold keeps its lifetime | New state for every snapshot, and none for holds from before the upgrade. |
| A marker under the hold's key that any opening matches | A new kind of record for the feed, which the last release's clients cannot read. |

A plain payment gains no bytes. Each credit of a capture gains a breakdown, which was not measured. Credits of format 5 keep the wait above.

**The tests** are `nor_can_it_before_that_retry`, `a_duplicate_opens_no_hold_*`, `a_rebuilt_capture_spends_*` and `a_rebuilt_capture_ends_its_hold_*`.
