# 367. Calls that waited held up all of a client's others

**Found by** independent testing of the Rust library, on real processes.

**How it showed.** While 60,000 old transfers waited for the archive, or 150,000 calls for a dead shard, every fresh payment of that client ended unknown. In Python, 100 statements did the like.

**Cause.** A client starts no call while 50,000 are open beyond those that are stalled. Those that waited for the archive never counted as stalled. Those for a dead shard counted only up to 100,000, and only a client that fails fast refused more.

**Fix.** Calls that wait for the archive are stalled. Only a client that fails fast has a limit on stalled calls. The packages' part was mended by the lanes of bug 360.

**Test.** `crates/routing/tests/calls/isolation.rs`.

**Cost.** Only their timeout bounds the stalled calls of the library, which take about 300 bytes each.

**What was tried.** In `a56dfc1d` every client refused a dead shard's calls beyond a bound. The simulator's `payments_within_a_healthy_shard_do_not_wait_for_one_that_has_lost_all_of_its_nodes` failed, and rightly: a caller with a long timeout has asked to wait. A node's own client for HTTP keeps counting them, since that count bounds the node's memory.

**An `AsyncClient`** now lets stuck calls give their places back, by [the rule of bug 475](475-typescript-history-lane-held-up-reads.md). The tests are in `backlog.py`.

**Reads, look-ups, holds and openings** now [share requests](../decisions/routed-callers.md), so 5,000 that are stuck take a few files: see `stuck_calls_share_connections` in `backlog.py`.

**Reads that have failed once** wait in a queue of their own, with a quarter of a lane's files. A stuck statement used to keep its place for its whole 10 s, and now does for one attempt. See `a_fresh_read_waits_for_none_that_has_failed_before` in `backlog.py`.
To close the oldest first attempt for a fresh call was weighed too. Statements that really take a second would then never end under load.

**What is left.** Over HTTP/1.1 each stuck statement, search or other call that is not gathered keeps a file open. So a lane takes a quarter of the process's limit at most, and with a limit of 1,024 nothing is gained: see `known_bug_367_*`.
To close stuck calls' connections lost on paper: a node's pause would bring 2,560 handshakes a second, which is bug 360. A library should not raise its process's limit.
