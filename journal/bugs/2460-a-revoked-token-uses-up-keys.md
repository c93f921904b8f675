# 2460. A revoked token could use up the keys of top-ups

**Found by** a reading of the code during independent testing of the core, and then shown in the simulator. Eight runs on real processes had not shown it. No release had it. **Fixed.**

A cashier's leader was paused, and then heard nothing, while a token was revoked. It woke, and claimed that token's keys at another shard. It could pay none, but an honest top-up of another payee with such a key got a conflict for good.

**Cause.** A leader may act on a token unchecked, since it cannot commit without hearing of a revocation. But a claim commits in another shard's log, and was sent in nobody's name.

**Fix.** The claim carries the caller's token, so the register's leader refuses it. A node's claims get the room that its look-ups have, or a token whose top-ups had filled its share would wait for itself.

**Cost.** None.

**Test.** `a_deposed_leader_claims_no_key_for_a_revoked_token`, which was seen to fail without the fix, and the planted bug `a-claim-has-no-token`.
