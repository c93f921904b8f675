# 231. A salvage replays the records of one millisecond out of order

**Found by** seed 550 of `--faults salvage`, whose feed had a payment after the freeze that had followed it.

**Cause.** The replay sorted an account's records by date, and left ties in the order in which the files were listed. That order is random, and a file may end in the middle of a millisecond.
A release that came before its hold was ignored, so the hold was open again. Repeats of an entry in other files could also push the next entry past a freeze.

**Fix.** For each account, the files are ordered by the dates of its first and last record in each. Repeated events are dropped before the sort.

**What is left.** If two files each have an account's records of only the same millisecond, their order is a guess. Entries still follow their sequence numbers, so no balance depends on it.

**The test** is `a_hold_that_is_released_in_the_same_millisecond_and_the_next_file_stays_closed`, in `crates/ledger/tests/rules/salvage.rs`.
