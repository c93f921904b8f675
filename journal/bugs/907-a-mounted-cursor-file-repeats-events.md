# 907. A cursor file that was mounted alone repeated its events at every run

**Found by** running the commands as containers do, on `7e23de0a`: three runs gave 18 lines for 6 events.

**Cause.** A rename over a mount point fails, and the cursor was first stored after its page was printed.

**Fix.** A file that cannot be replaced is written in place, in one write that covers the old text. The file is tried before anything is printed, so no other cause can repeat events either.
A power cut could tear such a write of over 512 bytes. The cursor's checksum then refuses it.

**Test.** `a_cursor_file_that_is_mounted_alone_goes_on_or_is_refused_before_any_event`, and `no_event_is_printed_if_its_cursor_could_not_be_stored`.

**Cost.** One more synced write at each start.
