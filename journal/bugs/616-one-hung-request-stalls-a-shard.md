# 616. One hung request to the archive stalled a shard for 5 s

**Found by** a lead from independent testing of the log marks. Further testing showed it on real processes, with `scripts/stand-ins/lost.py`.

**How it showed.** With one request left unanswered, a log mark was not stored within 4 s. A shard that lacks a voter commits nothing meanwhile.

**Cause.** It has one mark on its way at a time, and waited out the request's timeout.

**Fix.** A reading or a write that has taken 0.3 s is hedged with a second. A write of the same contents counts as its own, so both may take effect.

**Test.** `no_log_mark_waits_for_a_request_that_hangs` failed without it.

**Cost.** A store that takes over 0.15 s a request gets twice the requests for log marks.
