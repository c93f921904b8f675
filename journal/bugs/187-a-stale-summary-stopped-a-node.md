# 187. A stale summary stopped a node

**Fixed, and in no release.** The fix of [bug 186](186-trouble-made-work-among-a-thousand-nodes.md) brought it in `3eef307e`. No answer was wrong.

**How it showed.** 15 of 250 processes panicked after a power cut, with an index out of bounds.

**Cause.** A node's summary of its hints is cached until its next push. If its routes had passed a power of two since then, it took the short cached summary for one of the new length. That needs over 64 shards, which few tests have.

**Fix.** The cached summary is used only if it has the right length. `crates/node/src/cluster/gossip.rs` has the test.
