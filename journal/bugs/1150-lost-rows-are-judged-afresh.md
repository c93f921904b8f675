# 1150 and 1151. The rows of `backups lost` paid other amounts, or were rejected for good

**Found by** independent testing, which followed the list's page after a plain restore.

**How it showed.** Of 1,079 rows, 15 paid another amount than their callers had been told, and 50 were rejected for good. A capture was rejected once its hold had expired, and so was each payment that had spent it. A row that had only a credit lacked its rules, so its caller's retry got a conflict.

**Cause.** The rows were judged afresh. A credit that was in flight at first lands with its debit the second time, so no order of rows gives each its first balance and sequence number.

**Fix.** `pennyrail pause` begins a salvage's pause in any cluster, and the list has the columns that `resume --only` reads. That command now fails if none of its payers is paused. A row with only credits is called `credited`, and is left to its caller.

| option that lost, by argument | why |
| --- | --- |
| Every restore begins paused | Each script and rehearsal that follows the last release's guide would serve no payment. |
| Reinstate listed keys with no pause | A new leader forgets the list, and would then judge them afresh. New payments could take their money. |
| Apply a `credited` row as a rebuilt debit | Such a debit has no receipts, so its caller could not wait for it to settle. |

**Evidence.** The tester's script with the three commands added, and nodes killed under load: none of 2,109 rows differed. Of 56 `credited` rows, the callers' requests paid 44 and 12 got 409 in one pass. The list lacks what came just before those.

**What is left.** A retry that comes before `pause` is judged afresh, as the backup guide has always said.

**The test** is `rows_do_what_they_first_did_*`.

**The default is fixed too.** A replacement and a promotion now [hold lost keys back](../decisions/restoring-paused.md#holding-lost-keys-back) until `resume`. The test is `a_plain_restore_judges_new_keys_*`.
