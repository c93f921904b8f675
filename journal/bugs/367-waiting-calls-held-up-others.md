# 367. Calls that waited held up all of a client's others

**Found by** independent testing of the Rust library, on real processes.

**How it showed.** While 60,000 old transfers waited for the archive, or 150,000 calls for a dead shard, every fresh payment of that client ended unknown. In Python, 100 statements did the like.

**Cause.** A client starts no call while 50,000 are open beyond those that are stalled. Those that waited for the archive never counted as stalled. Those for a dead shard counted only up to 100,000, and only a client that fails fast refused more.

**Fix.** Calls that wait for the archive are stalled. Every client refuses further calls for a shard that is down and has its share. The packages' part was mended by the lanes of bug 360.

**Test.** `crates/routing/tests/calls/isolation.rs`.

**Cost.** Beyond about 50,000 calls for one dead shard, new ones end as unknown at once. Only their timeout bounds the calls that wait for the archive.

**What was tried.** To refuse those beyond a bound too was not built: a large batch of old keys with a long timeout succeeds today. A node's own client for HTTP keeps counting them, since that count bounds the node's memory.
