# 466. A clock that steps back during a freeze hides it

**Found by** independent testing of the fix of bug 448, on real processes (`scripts/core/465-466.py`, mode `step`). `158f405f` has it too.

**How it showed.** A leader was frozen past its lease, while its only follower's clock stepped a minute back. They paid what their replacement had spent.

**Cause.** The lease compared dates, and corrected them by the kept time, which the fix of bug 447 withheld. In the simulator a frozen node whose own clock was ahead served on too.

**Fix.** Each peer's clock is a stopwatch, read against the node's uptime at the beginning of the lease. A node whose wall clock has gone back says in each packet how far. [The options](../decisions/fence-lease.md#peers-clocks).

**Cost.** One small message in each packet of such a node, until it restarts. A packet that was delayed just before a look shortens that lease by its delay. By reading, a step back still hides a freeze if the peer runs `158f405f`, or has rebooted meanwhile.

**Tests.** `a_clock_that_steps_back_during_a_freeze_*` and `a_clock_that_is_ahead_hides_no_freeze_of_its_own_node` failed without the fix.
