# 361. A Rust client never learned new machines

**Found by** independent testing of the Rust library, on real processes.

**How it showed.** It failed for good once the nodes that it first knew had gone.

**Cause.** An answer has no route, so a client whose leader or carrier kept answering heard none.

**It is open.** Commit `3a47a2fe` has the fix below, and is not applied. With it, `old_copies_that_have_gone_their_own_way_are_outdated_by_an_idle_mark` finds no account where one was confirmed. That was not traced, and may be a bug of its own.

**Fix.** Beside a call, a session asks a connected node for that call's route: after 2 s and 32 calls, or else after 30 s.

**Test.** `refresh.rs`, in that commit.

**Cost.** One small request at those times, and no new connection.

**What was tried.** A route's version in each answer would need no question, but changes the clients' protocol, and was not built. A client that is idle throughout still needs a seed that stays.
