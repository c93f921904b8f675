# 325. A stopped `pennyrail changes` left half a line

**Found by** independent testing of the feed, on real processes.

**How it showed.** About one stop in ten left half an event. The next run appended to it, and DuckDB refused the file.

**Cause.** A buffer was flushed in the middle of lines, and no run looked at what the last had left.

**Fix.** Each write is whole lines, of `PIPE_BUF` at most. Before each page, under a lock, half an event at the file's end is removed.

**Test.** `a_run_removes_the_half_event_that_another_left_and_nothing_else`.

**Cost.** Smaller writes. A file that the command may write but not read is not mended.

**What was tried.** Cuts at several places, trailing zeros, and text that is no event. A handler of signals was not built, since it covers neither SIGKILL, a full disk nor a power cut.
