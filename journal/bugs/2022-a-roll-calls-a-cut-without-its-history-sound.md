# 2022. A roll calls a cut sound that cannot be restored

**Found by** independent testing of ordinary use, on `0765af22`.

**How it showed.** A bucket's replica had later waybills, and lacked a file of history. The roll succeeded, and the restore advised only to give that file up, though a cut of 6 s earlier was whole.

**Cause.** A roll looked for no history.

**Fix.** It makes the check that a restore makes. If that fails, it names the last whole cut before the entry that named a missing file. It still writes the backup, for an operator who would rather give the file up.

**Tests.** `a_roll_that_lacks_a_file_of_history_names_the_last_cut_before_that`.

**Cost.** Two requests for each of a few hundred files.
