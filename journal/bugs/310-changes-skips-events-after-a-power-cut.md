# 310. `pennyrail changes` skipped events after a power cut

**Found by** independent testing of plain use, on real processes.

**How it showed.** The consumer's machine lost power 8 s after a run. Its file then lacked 200 of 400 payments for good.

**Cause.** Neither the output nor the cursor was synced, and ext4 writes a renamed file sooner than appended data.

**Fix.** The output and its name are synced before the cursor is written, and then the cursor and its name. A pipe must have been emptied first.

**Test.** `events_reach_the_disk_before_the_cursor_that_has_passed_them` and `the_cursor_passes_no_event_that_is_left_in_a_pipe`.

**Cost.** Three syncs a page with `--cursor-file`. A parent must read the pipe before it waits for the command's end.

**What was tried.** A reader that leaves early. What a pipe's reader has read and then loses cannot be seen from here, and the guide says so.
