# 233. A salvage replays freezes and holds by dates that have stepped back

**Found by** seeds 1138 and 1691 of `--faults salvage`, on `56d49d3b`. In both, all clocks stepped ahead and back, and the account's range was rebuilt from the archive.
In the first, the new feed has a hold's end apart from its capture. In the second, it has a freeze before two payments that had come before it.

**Cause.** An archived row had its date but not its era. Entries are replayed by their sequence numbers, so balances were right. Other records were placed among them by date.
A thaw that came before its freeze was ignored, and so was the end of a hold that came before its opening. So was any such record that was dated before the survivor's latest.

**Fix.** A file's index ends with its era, unless that is 0, so the files of format 3 are unchanged. The replay orders records by feed time, and compares them with the survivor's latest by feed time too.

**The option that lost** needed no change of format: to place a record beside the account's entries in the same file. It cannot place a file that has only a freeze or a hold of that account, or tell whether the survivor has it.

**The test** is `a_release_and_a_thaw_are_replayed_last_though_the_clocks_stepped_back_before_them`, in `crates/ledger/tests/rules/salvage.rs`.

## The files and the window

That fix left two uses of the date of the survivor's latest record. Files were read from a minute before it, and the window began at it. If the clocks had run ahead, freezes and holds were missed, and the window was too short.
`backups lost` chose its files by the store's dates too, with a day's slack.

**Fix.** Both commands read every file that the backup does not lead to. A window starts no later than the date of a key that the range has committed, and has no start after a step back. [The decision](../decisions/salvage.md#without-clocks) has the options.

**The tests** are `a_window_starts_in_time_though_the_clocks_are_still_ahead`, `after_the_clocks_have_stepped_back_a_window_has_no_start_and_every_file_is_read`, and the seeds of `--faults misdated-salvage`.
The judge had allowed an exposed range to lose anything once most clocks had been wrong. It goes by the true time.

## Seed 1987

The judge was wrong. A deposed leader had a payment of 75 in its tail, as sequence 13. Its successor confirmed the same key as 15, and was lost. Nothing refuted the tail, so the salvage kept 13, and rebuilt another payment as 14. Each key paid once.
The judge dropped every call whose answer had changed, so the first attempt that it knew of began after 14 had been seen. It keeps such a call, with no answer.
