# 670. A token's own revocation could be confirmed by stale routes

**Found by** a reading of the fix of [112](112-a-token-that-revokes-itself.md).

**How it showed.** Only in a unit test. The caller's routes have five voters, the shard now has three, and two of those fall silent between their status and the revocation. It was confirmed, though those two could enrol a newcomer that took the token.

**Cause.** A shortcut held that rosters never shrink. Since format 4 they can.

**Fix.** The shortcut is deleted. Only rosters that the nodes confirm with the revocation count.

**Test.** `a_tokens_own_revocation_needs_a_majority_of_a_shard_that_has_shrunk`, which fails without the fix.

**Cost.** While a node is down, such a revocation is unconfirmed if a repair changes a roster in that moment.
