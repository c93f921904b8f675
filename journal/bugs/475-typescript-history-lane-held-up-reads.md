# 475. TypeScript's statements held up its look-ups and the feed

**Found by** independent testing of the packages, on real processes.

**How it showed.** With the archive away and 100 old statements a second, half of the fresh look-ups got no answer.

**Cause.** The fix of bug 360 gave all three 256 places, each kept for a whole round.

**Fix.** Such a read gives its place back once the process has been idle for 100 ms. It then waits for its node, and is no part of the process's backlog.

**Test.** `connections.mjs` in the package's tests.

**Cost.** Reads that wait have no limit, as before bug 360.

**What was tried.** A lane for each kind was not built, since old look-ups would still hold up fresh ones. Nor was a plain timer, which would admit more calls just when the process is short of time.

**Reads of a dead shard** still filled the lane that holds share: 261 of 300 healthy holds ended unknown, and none with the package of `158f405f`.
Now any call gives its place back once it has waited twice as long as its lane's latest answer took. Behind a slow node no call does, so that node's queue stays short, as the tests of bug 360 ask.
To free a place only when a later call is answered lost on paper: a full lane sends no later call. The test is "reads of a dead shard hold up no other", which was an expected failure before.
