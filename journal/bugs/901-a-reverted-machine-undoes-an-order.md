# 901. A reverted machine undid a confirmed order, or a revocation

**Found by** a reading of the code, and then in the simulator.

**How it showed.** One follower was cut off, and an edit of the policy was confirmed. The leader was then cut off, the other follower's machine was reverted, and the first cut healed.
After an edit of another field, the first edit was gone from every node, under 20 seeds of 20. In a like story both followers took a revoked token.

**The cause.** A payment needs every voter, or a majority and the archive. All of these needed only a majority:

- an edit of the policy, a drain, a release, a removal and an upgrade;
- a new token, and a revocation;
- the library's reading of the policy, and its answer "there is no such token";
- a node's check of a token, before it answers by itself.

And a revocation that every node had confirmed put no entry in any log, so a reverted leader could commit the token's payment.

**The fix** is in [orders-in-the-log.md](../decisions/orders-in-the-log.md), with its cost and what is left. It ends at `pennyrail upgrade`.

**The tests** are `crates/sim/tests/suite/orders.rs`, and the seeds of `--faults reverts`.
