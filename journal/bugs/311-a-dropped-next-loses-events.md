# 311. A `Follower` from `now` lost events when `next` was dropped

**Found by** independent testing of the Rust library, on real processes.

**How it showed.** With a timeout of 1 s around `next`, it skipped 10 payments of 10.

**Cause.** The meaning of `now` was kept only in the dropped future.

**Fix.** A task that the follower owns reads each page, and the next call takes it up. From `now` the first page does not wait, as in the packages.

**Test.** `a_follower_from_now_gives_events_though_every_wait_is_dropped`.

**Cost.** One more empty page. A page that an earlier call began never says `caught_up`.

**What was tried.** Two designs were weighed and not built. Not waiting, alone, leaves a window of a round trip. A future that is stored in the follower stands still while nobody polls it.
