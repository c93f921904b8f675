# 2240 and 2242. Two faults of the list of lost requests

**Found by** independent testing of the fix of bug 2011.

**2240.** Beside a cluster that still served, the list had later payments, and lacked some before those. It listed the files of history, read them slowly, and then replayed the shipped log, whose shards had meanwhile forgotten records that were in later files. It now replays the log first. The finder's script shows it; the repository has no test of that order. No release had it.

**2242.** An account was frozen and thawed after the backup, and frozen anew in the restored ledger. That freeze took version 1, as the lost one had. The list's freeze was refused, but its thaw, which follows version 1, was taken.

The cause is that a restored ledger uses versions again, so only the backup's version shows that nothing has changed since. Labels had the same fault.

| option | verdict |
| --- | --- |
| Tell programs to stop at a refusal | Tried first. It is only a note. |
| Rows in reverse order | The thaw is taken all the same. |
| Only each account's last change, against the backup's version | Safe here, but it leaves the version low, so a late duplicate of a lost thaw could be taken. |
| The first change after a restore makes the version leap | It would also stop a late duplicate when no list is sent. But callers are promised that a change raises the version by one, and the checkers, the feed's consumers and refills count on that. Not built. |
| **That last change, made as many times as changes were lost** | Chosen. The row has `times`. Each step follows the version that the step before it has made, and the command stops at a refusal. A program that ignores the column is safe too. |

**Test.** `no_row_undoes_a_change_of_the_restored_ledger_*`, which was seen to fail without the fix.

**Cost.** A column and an option. The feed shows the last state that many times, and not the states between. A list from an older backup than the one that was restored has its rows refused.

**What stays open of 2242.** Found by independent testing of the fixes. The list's row is refused, so the account stays at version 1. The caller's own duplicate of its lost thaw, with its old key and that version, is then taken, and undoes the new freeze. It is refused if the list was sent before that freeze. `known_bug_2242_nor_does_a_callers_duplicate_of_a_lost_thaw` shows it.
