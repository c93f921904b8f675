# 634. `changes --rewind` succeeds, and leaves lost payments in a file that it cannot read

**Found by** independent testing of the feed.

**How it showed.** A more privileged parent had opened the output. The command moved nothing, and stored the new cursor.

**Cause.** Such a file was treated like a pipe.

**Fix.** It fails before it stores a cursor, and says what to do. It still cannot mend half a line in such a file, nor see that one has events beyond an older cursor.

**The test** is `a_rewind_of_a_file_that_cannot_be_read_*`. The script is `unreadable_output.py` in `scripts/salvage`.

The same testing found that `changes --json` appended its refusal to the file of events. It no longer does, and `after_a_restore_a_file_has_*` checks that.
