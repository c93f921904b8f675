# 361. A Rust client never learned new machines

**Found by** independent testing of the Rust library, on real processes.

**How it showed.** It failed for good once the nodes that it first knew had gone.

**Cause.** An answer has no route, so a client whose leader or carrier kept answering heard none.

**Fix.** Beside a call, a session asks a connected node for that call's route: after 2 s and 32 calls, or else after 30 s.

**Test.** `crates/routing/tests/calls/refresh.rs`.

**Cost.** One small request at those times, and no new connection.

**What was tried.** A route's version in each answer would need no question, but changes the clients' protocol, and was not built. A client that is idle throughout still needs a seed that stays.
The fix was first held back as `3a47a2fe`, since a script of the simulator failed with it. It had only changed who won an election, which uncovered [bug 470](470-a-route-from-before-a-rollback.md).
