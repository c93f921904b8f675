# 473. `changes` skipped events that were left in a socket

**Found by** independent testing of the feed, on real processes.

**How it showed.** Node.js gives a child a pair of sockets for a pipe. The parent read nothing, and a second run printed none of 50 payments.

**Cause.** Only a FIFO was watched until it had been read.

**Fix.** A socket is watched too, by `SIOCOUTQ`. A reader that goes away also empties it, so its pending error is checked afterwards.

**Test.** `the_cursor_passes_no_event_that_is_left_in_a_socket`.

**Cost.** One line of unsafe code.

**What was tried.** A reader that takes one byte, and one that takes all. Over TCP it shows only that the other machine has the bytes.
