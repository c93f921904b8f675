# 363. A client with a timeout of 120 ms or less did not fail over

**Found by** independent testing of the Rust library, on real processes.

**How it showed.** For 40 s after a leader was paused, 79% to 100% of such clients' payments ended unknown.

**Cause.** A silence was noticed only by a call that outlived 120 ms of it.

**Fix.** A call that ends sooner, with no word from its node, starts the inquiry as it ends. The silence adds up over such calls, so they also find a way round a cut link. One that was with a carrier or a gateway leaves that node.

**Test.** `calls_with_a_short_timeout_leave_a_silent_leader`.

**Cost.** At most one inquiry for each shard in 120 ms, and none while the client knows of an overload.

**What was tried.** Timeouts of 10 to 120 ms, with a paused leader and with a cut link. The first one or two calls still fail.
