# 231. A salvage replays the records of one millisecond out of order

**Found by** seed 550 of `--faults salvage`, whose feed had a payment after the freeze that had followed it.

**Cause.** The replay sorted an account's records by date, and left ties in the order in which the files were listed. That order is random, and a file may end in the middle of a millisecond.
A release that came before its hold was ignored, so the hold was open again. Repeats of an entry in other files could also push the next entry past a freeze.

**First fix.** For each account, the files are ordered by the feed times of its first and last record in each. Repeated events are dropped before the sort.
Files that tie are ordered by sequence numbers and versions, with an account's opening first and a hold's opening before its end.

**What that left.** If none of those relates two files of one millisecond, a thaw is put first, and a freeze or a hold's end last. The feed may then give that millisecond's events in another order than the old cluster did. No balance depends on it.

**Fix.** A file's index has the highest mark that its shard had while it was collected. A mark is committed between any two files of a bucket, and marks grow with each epoch, so that number orders them exactly. All the guesses are deleted.
Format 3's files have no mark, and no freezes or ends of holds either. There a hold that is replayed after its capture is closed at once.

**The tests** are `files_of_one_millisecond_are_replayed_in_their_order_though_no_record_shows_it`, `a_hold_that_is_released_in_the_same_millisecond_and_the_next_file_stays_closed` and `files_of_one_millisecond_are_replayed_in_the_order_of_their_holds_and_versions`, in `crates/ledger/tests/rules/salvage.rs`.
