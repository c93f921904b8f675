# 2240 and 2242. Two faults of the list of lost requests

**Found by** independent testing of the fix of bug 2011.

**2240.** Beside a cluster that still served, the list had later payments, and lacked some before those. It listed the files of history, read them slowly, and then replayed the shipped log, whose shards had meanwhile forgotten records that were in later files. It now replays the log first. `a_list_that_is_made_while_the_cluster_serves_has_no_hole` holds the command at a file that is a pipe, while the archive goes on. No release had it.

**2242.** An account was frozen and thawed after the backup, and frozen anew in the restored ledger. That freeze took version 1, as the lost one had. The list's freeze was refused, but its thaw, which follows version 1, was taken.

The cause is that a restored ledger uses versions again, so only the backup's version shows that nothing has changed since. Labels had the same fault.

| option | verdict |
| --- | --- |
| Tell programs to stop at a refusal | Tried first. It is only a note. |
| Rows in reverse order | The thaw is taken all the same. |
| Only each account's last change, against the backup's version | Safe here, but it leaves the version low, so a late duplicate of a lost thaw could be taken. |
| The first change after a restore makes the version leap | It would also stop a late duplicate when no list is sent. But callers are promised that a change raises the version by one, and the checkers, the feed's consumers and refills count on that. Built later: see below. |
| **That last change, made as many times as changes were lost** | Chosen at first. The row had `times`. Each step follows the version that the step before it has made, and the command stops at a refusal. A program that ignores the column is safe too. |

**Test.** `no_row_undoes_a_change_of_the_restored_ledger_*`, which was seen to fail without the fix.

## A caller's duplicate

**Found by** independent testing of the fixes. The list's row was refused, so the account stayed at version 1. The caller's own duplicate of its lost thaw, with that version, was then taken, and undid the new freeze.

A thaw need have no key. So the duplicate has the very bytes of a thaw that follows the new freeze, and no rule can tell them apart while versions are used again. To go by the key's date would help only callers that send a dated key.

**Fix.** The leap of the table above. A restore that replaces a cluster, and is no switch-over, raises a floor by 2^32 and a random number, and an account's next change goes to that floor. The random part keeps two restores of one backup apart, with no clock. A logbook's versions do not leap, since 0.3.0's refills count on them, and pass over lost ones by their notes. The column `times` and its option are gone.

**Tests.** `nor_does_a_callers_duplicate_of_a_lost_thaw`, which was the known bug's, `no_restored_ledger_makes_a_version_that_another_has_made`, and `a_change_whose_version_has_leapt_can_be_repeated`.

**Cost.** A cursor, in format 7. After such a restore one change of each account raises its version by more than one, so a program that works out the next version gets one `version_mismatch`. A list from an older backup than the one that was restored has its rows refused. A rehearsal's versions do not leap.
