# 331. An altered cursor makes a healthy shard seem down

**Found by** independent testing of tokens, rotation and TLS, and separately by a check of clients' records, on `158f405f`.

**How it showed.** A token with only `feed` sent a cursor whose window ended in the future. The node then refused 119 of another token's 120 freezes, and its closings and look-ups.

**Cause.** The leader answered such a query with `NoOwner`, which a caller counts as the shard's failure. The circuit breaker belongs to the node's one client, which all tokens share.

**Fix.** A leader that serves a key no longer says `NoOwner` to an application.

- A query for events beyond the present is told to ask for the present. That read is linearizable, so a cursor of this cluster that is ahead of it is false, and gets a 400.
- A shard whose feed has not begun says `Searching`, and a key whose date cannot be judged yet gets `FutureId`.
- No operator's call counts towards an outage. An order that is outbid still says `NoOwner`, which older callers need in order to ask elsewhere.
- The feed has a client of its own ([332](332-the-feed-fails-every-probe.md)), so an older leader's `NoOwner` cannot stop a freeze.

**Cost.** An order for a shard that is down waits for its timeout, and is not refused at once.

**What lost.** Neither was built. The leader could say `Invalid` itself, but a new one may not have applied the entry that made the cursor. A keyed checksum would end cursors at a rotation or a restore, and would not cover the binary port.

**The simulator** [fails if a caller's breaker opens for a shard that serves](../decisions/aftermath.md#circuit-breakers).

**Tests.** `a_cursor_that_the_ledger_cannot_have_made_gets_a_400`. The case that first showed it was run again.
