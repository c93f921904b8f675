# 332. One token's requests for the feed fail every probe

**Found by** independent testing of tokens, rotation and TLS, on `158f405f`.

**How it showed.** A cursor of 4,096 stretches on 400 connections failed `/healthz` and `/servez` for 30 s, and a revocation took 11 s. With 950 connections a node took 3.8 GB. Ordinary consumers of 256 shards delayed probes by 4.5 s.

**Cause.** A request makes a call for each stretch or shard, and nothing counted those. They filled the one thread and the one client that probes, freezes and revocations use.

**Fix.** The feed has its own thread and client. Each request takes places in its token's share, by its calls and its `limit`. A limit of 256 stretches came with this, and went with [490](490-a-node-refuses-its-own-cursor.md).

**Cost.** One more thread, and one more connection to each node that the feed calls. A token that is alone can have about 1,300 requests open at a node with one shard, 125 with 256 shards, and 140 with the largest `limit`. More get 503.

**What lost.** A limit on the cursor alone: the finder failed the probes with 256 stretches too. Charging each call to the token's rate was not built, since one consumer of 256 shards would pass the default rate.

**Tests.** `one_tokens_waiting_consumers_leave_room_for_anothers` and `a_cursor_that_the_ledger_cannot_have_made_gets_a_400`. The case that first showed it was run again.
