# 475. TypeScript's statements held up its look-ups and the feed

**Found by** independent testing of the packages, on real processes.

**How it showed.** With the archive away and 100 old statements a second, half of the fresh look-ups got no answer.

**Cause.** The fix of bug 360 gave all three 256 places, each kept for a whole round.

**Fix.** Such a read gives its place back once the process has been idle for 100 ms. It then waits for its node, and is no part of the process's backlog.

**Test.** `connections.mjs` in the package's tests.

**Cost.** Reads that wait have no limit, as before bug 360.

**What was tried.** A lane for each kind was not built, since old look-ups would still hold up fresh ones. Nor was a plain timer, which would admit more calls just when the process is short of time.

**What is left.** Reads of a dead shard still fill the lane that holds share: 261 of 300 healthy holds ended unknown, and none with the package of `158f405f`. See `known_bug_475_a_typescript_clients_reads_of_a_dead_shard_hold_up_no_other`. To free those places too would let a slow node's queue grow, which the tests of bug 360 forbid. A place might be freed once a later call has been answered.
