# 373. One dead shard made the others' events later and later

**Found by** independent testing of the feed, on real processes.

**How it showed.** They were 35 s late after 40 s. Plain `changes` printed none.

**Cause.** A part that was left out in the middle of a bucket kept a sliver of its window, so every page first waited for it. And the command began by asking for the present, which needs every shard.

**Fix.** Such a part waits for the next window. Without the present the command prints what it can, and then fails.

**Test.** `a_shard_that_went_down_in_the_middle_of_a_bucket_is_not_asked_for_every_page` and `changes_prints_the_healthy_shards_events_before_it_fails`.

**Cost.** None.

**What was tried.** A mark in the cursor was not built, since older nodes could not read it.
