# 564. A pause is counted twice after a restart

**Found by** independent testing of the fixes of time, on real processes. `158f405f` does not have it. The scripts are in `scripts/lease`.

**How it shows.** While the archive is away, all nodes are paused for 12 s, and restarted 3 s later. New transfers get 503 until it is back.

**Cause,** by reading. `Clock::record` adds the step under way to gaps that already hold it.

**It is open,** and only its script shows it. To log the greater of the two is left to try.
