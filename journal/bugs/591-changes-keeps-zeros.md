# 591. `pennyrail changes` kept zeros in its file after a power cut

**Found by** independent testing of the fix of bug 325, on ext4: the script (`scripts/salvage/changes_keeps_zeros.py`).

**How it showed.** The file ended in a whole event, no line break, and 2 MB of zeros. The next run ended that line after the zeros, and DuckDB refused the file.

**Cause.** The last line was judged without its zeros, and kept with them. Only that line was looked at, though a disk may write later blocks before earlier ones.

**Fix.** The file is synced before each page, which bounds the damage. Each run removes all zeros from the last 32 MiB, with the events that they have cut short. The lines after them wait in a second file meanwhile.

**Test.** `a_run_removes_the_half_event_that_another_left_and_nothing_else` has five more cases. Also `a_run_puts_back_the_lines_that_an_interrupted_one_had_set_aside`.

**Cost.** One more sync a page, and a read of up to 32 MiB at the start.

**What was tried.** To cut the file at its first zero lost on paper. An earlier version may have gone on after zeros, and `copytruncate` leaves some too, so a cursor may have passed what follows them. Those lines are kept, and so may stand before the repeats of the events that the zeros replaced.
