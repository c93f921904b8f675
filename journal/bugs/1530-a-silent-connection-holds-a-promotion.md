# 1530. One silent connection holds a promotion for 30 seconds

**Found by** the first timed promotion of 40 million accounts, beside a store in which one request in a thousand falls silent. No release had it.

**How it shows.** Writing the backup took 33 s, of which 30 had no progress, and the ledger served after 67 s. The copying of the log could stall as long, which would lose those seconds.

**Cause.** Only reads and small conditional writes are hedged. A standby's writes are plain, and the client gives one up after 30 s.

**Fixed.** A write that may land twice is sent again beside the first, after 0.7 s and the time of its bytes at 4 MB/s. That covers the log, the history, the backup, reports, orders and bars. About five notes of a restore are still sent once.

**Test.** `a_standbys_write_does_not_wait_for_a_connection_that_has_fallen_silent`.
