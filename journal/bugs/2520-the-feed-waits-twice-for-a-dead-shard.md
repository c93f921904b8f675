# 2520. Beside a dead shard, events waited out two timeouts

**Found by** independent testing of the record against every promise, on real processes. It is a wait. **Fixed.**

**How it showed.** With one shard down, the others' events came 2.01 to 2.07 s late on idle cores, and up to 2.8 s on full ones. The guide allows 2.

**Cause.** Each page asks every shard for its present, and waits a second for the dead one. Its window then ended at the presents from before that second. So an event that just missed one page's questions waited for two pages.

**Fix.** After such a wait, a page asks the shards that have answered once more. One that fails then keeps its earlier present, so no more shards are left out than before.

**On real processes** the oldest event is now 1.06 s old, where it was 2.03.

**Test.** `a_page_has_the_events_from_while_it_waited_for_a_shard_that_is_down`, with a planted bug.

**Cost.** One more round of questions for each page, only while a shard is down.
