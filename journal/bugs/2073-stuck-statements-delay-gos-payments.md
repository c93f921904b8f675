# 2073. Stuck statements took Go's connections

**Found by** independent testing of the callers, on `0765af22`, [with several of its kind](2071-callers-that-wait.md). **Fixed.**

**How it showed.** Go's stuck statements delayed its payments.

**Cause.** They took all of the token's connections, and then its rate.

**Fix.** Each lane has its own connections, and history 512 at most. A wait for the archive in vain is not charged.

**A wrong guess.** It was put down to connections alone. With those mended, 124 payments of 500 were still late, and with a rate of a million none. Each statement costs 20, at every node in turn. With the charge given back, 5 were late, and with the longer attempts of [bug 2129](2129-python-threads-wait-for-one-lock.md) none.

**Test.** `TestStuckStatements*`, `requests_that_wait_for_the_archive_in_vain_*`.

**Cost.** A token may have 5,000 statements fail each second in an outage, whatever its rate. In Go, 512 stuck statements at a node hold up the next, where 1,024 did.
