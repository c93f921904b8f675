# 139. Replacing machines by `/readyz` lost every shard

**How it showed.** Six nodes were replaced in turn, with new addresses and empty disks. Each was ready in 1.2 s, while a repair waits 10. After the fourth, every shard was lost.

**Cause.** A node was judged by the shards that named it, and none names a newcomer.

**The fix** is the [census](../decisions/readiness.md). In the same run each newcomer waits 9.5 s, and all 28,984 confirmed payments are kept.

**The tests** are `crates/sim/tests/suite/census.rs`, and `machines_that_are_replaced_as_soon_as_the_last_newcomer_is_ready_lose_nothing` in `crates/pennyrail/tests/processes/signals.rs`.

**What no probe can do.** It cannot know of a machine that still runs and is about to go. A group that starts several newcomers and then stops several old machines must drain those.
