# 490. A node refuses the cursor that it has just given

**Found by** independent testing of the fix of [332](332-the-feed-fails-every-probe.md), which caused the refusal. The long cursor is in `158f405f` too.

**How it showed.** With 320 shards, the first had more events than a page holds, and every second one had a payment. The next cursor had 2,639 characters, against a promise of 2,000, and got a 400.

**Cause.** The reader went on past quiet shards, but finished one only after all before it. Behind a busy shard, read and quiet ones alternated, each with a stretch.
The fix of 332 believed the reader's stated bound, and refused over 256.

**Fix.** A run of quiet shards that has been passed takes one of the reader's 16 places, so it gets only that far ahead. Any number of stretches is taken again, since consumers have stored such cursors.
Each takes a place in the token's share, which is what mended 332. The search for a key's stretch is binary, so a long cursor costs no square of its length.

**Cost.** Behind a busy shard, the same window's events of far later shards come on a later page.

**What lost.** Neither was built. A limit by the present number of shards would refuse a true cursor after merges. Finishing quiet shards at once leaves a stretch for each busy one instead.

**Tests.** `a_cursor_stays_small_behind_a_busy_shard_while_every_other_one_is_quiet`, `a_stored_cursor_of_thousands_of_stretches_is_read_on_and_becomes_short` and `a_few_long_cursors_use_up_their_tokens_share`.
The finder's script is `scripts/access/node_refuses_its_own_cursor.py`.
