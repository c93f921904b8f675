# 920. A log collector that stopped reading stopped all payments

**Found by** filling three nodes' standard error, on `7e23de0a`. No payment succeeded, and two nodes outlasted SIGTERM.

**Cause.** Whichever thread logged wrote the line itself.

**Fix.** A node queues up to 10,000 lines for one thread, drops the rest, and logs `log_dropped` with their count once the output has caught up. A panic's text and the last error take that queue too, and the process waits a second at most for it.
A non-blocking descriptor lost: the flag is shared with the parent, and does nothing for a disk that hangs. `tracing-appender` has such a queue, but a panic that aborts would not flush it.

**Test.** `a_log_that_nobody_reads_holds_up_neither_payments_nor_a_stop`, and `every_line_is_written_or_counted`.

**Cost.** SIGKILL can lose the lines of the last moment.
