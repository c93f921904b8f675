# 590. After a restore or a salvage, a consumer counted one payment twice

**Found by** independent testing of the feed, on real processes: the script (`scripts/salvage/one_payment_under_two_ids.py`).

**How it showed.** A consumer got `cursor_lost`, went on from an old cursor, and skipped the ids that it had seen, as the guide said. After a salvage 20 rebuilt debits came under new ids, so the day's closing gave a shop 4,000 where it had 2,000. After a restore the credits that had been in flight did.

**Cause.** The consumer held events from beyond the cut, and nothing told it which, or to drop them. So it also kept the payments that a restore had lost, and counted twice those that callers sent again.

**Fix.** The 410 has a `rewind`: a time from which all events are withdrawn, and a cursor for that time. `pennyrail changes` refuses to add to a file that has them, even from an old cursor, until `--rewind` has moved them out. [The decision](../decisions/feed-after-a-restore.md) says why ids stay as they are.

**Test.** `after_a_restore_a_file_has_the_restored_ledgers_events_and_no_others`, `a_consumer_that_rewinds_as_it_is_told_has_each_event_of_the_restored_ledger_once`, and `a_rewind_gives_again_exactly_what_it_withdraws_whatever_the_clocks_did`.

**Cost.** A 410 asks each shard at least twice more, one after another. `changes` reads its whole file once after a restore, and must be able to write in its folder.

**What was tried.** Two prefixes in one file, a pipe, a file that begins too late, another ledger, a cursor in the middle of a window, and clocks that were a year ahead before the upgrade, before the cut and after it.
The first version wanted the file's first event to be before `since`. But a window is in the order of its keys, so it refused a file that had the whole ledger.

**What is left.** A consumer of one's own must act on `rewind`. The decision shows that no answer can make one right that only skips ids. That argument is about a lost payment which is kept. Ids made from keys would end the double count, at the price that the decision gives. So this belongs to the fault model. `a_consumer_that_has_a_lost_payment_gets_no_event_until_it_rewinds_and_then_counts_it_once` asserts the most that is possible.
