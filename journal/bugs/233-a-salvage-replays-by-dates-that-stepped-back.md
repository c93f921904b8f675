# 233. A salvage replays freezes and holds by dates that have stepped back

**Found by** seeds 1138 and 1691 of `--faults salvage`, on `56d49d3b`. In both, all clocks stepped ahead and back, and the account's range was rebuilt from the archive.
In the first, the new feed has a hold's end apart from its capture. In the second, it has a freeze before two payments that had come before it.

**Cause.** An archived row had its date but not its era. Entries are replayed by their sequence numbers, so balances were right. Other records were placed among them by date.
A thaw that came before its freeze was ignored, and so was the end of a hold that came before its opening. So was any such record that was dated before the survivor's latest.

**Fix.** A file's index ends with its era, unless that is 0, so the files of format 3 are unchanged. The replay orders records by feed time, and compares them with the survivor's latest by feed time too.

**The option that lost** needed no change of format: to place a record beside the account's entries in the same file. It cannot place a file that has only a freeze or a hold of that account, or tell whether the survivor has it.

**What is left.** Which files are read still goes by the date of the survivor's latest record. See the [known issues](../../docs/reference/known-issues.md#salvage-and-restore).

**The test** is `a_release_and_a_thaw_are_replayed_last_though_the_clocks_stepped_back_before_them`, in `crates/ledger/tests/rules/salvage.rs`.

Of seeds 0 to 1999, only 1987 fails, with the same trace before and after this fix. In it, a rebuilt debit has sequence 14, and another payment that a later retry finds has 13. Whether the salvage or the checker is wrong is not known.
Both answers are replays, and their balances agree. The checker dates the payment with 13 from its retry, so it has probably dropped the first attempt.
