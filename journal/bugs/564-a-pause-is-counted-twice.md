# 564. A pause is counted twice after a restart

**Found by** independent testing of the fixes of time, on real processes. `158f405f` does not have it. The scripts are in `scripts/lease`.

**How it shows.** While the archive is away, all nodes are paused for 12 s, and restarted 3 s later. New transfers get 503 until it is back.

**Cause.** `Clock::record` added the step under way to gaps that already held it.

**Fix.** A pause is no stop any more ([bug 464](464-a-shared-leap-shortens-holds.md)), so the least that the next run expects holds it once. For the most, the record has the greater of the gaps and the step, and not their sum. It costs nothing.

**Test.** `right_clocks_are_not_tied_by_a_pause_and_a_restart_*` failed without the fix.
