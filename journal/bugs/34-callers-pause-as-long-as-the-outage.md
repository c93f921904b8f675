# Bug 34: callers pause as long as the outage

**Found by** the review of `c61c1d0`.

Three ways in which a caller stayed away from a shard that served. Two are fixed, and the third in part. The tests are in `crates/routing/tests/calls/main.rs`, unless another file is named.

## After a long pause

A leader that has been stopped for 20 s finds input that has waited 20 s, and reports that as its queue. A caller that inquired just then took the report as its pause, with no cap. Ten seconds later 1,510 payments of 2,000 still waited over 2 s.

A report now counts as `Response::MAX_PAUSE` at most, both as a pause and as the lag that makes a caller patient. That is the bound that nodes already kept to. The cap is in the caller, so it holds against nodes of the earlier release.

The tests are `crates/sim/tests/long_pause.rs`, and `a_caller_that_hears_of_an_endless_queue_pauses_for_two_seconds_at_most`.

## Behind a dead relay

Calls that a relay paced waited for the answer to its last frame, for up to 4 s, though the caller had found it silent. For a gateway, the change that made callers gather had already mended that, with no test. A follower that relays round a cut
still had the bug. Leaving a relay now ends its pacing.

The tests are `calls_that_wait_for_a_gateways_next_frame_leave_when_it_falls_silent` and `so_do_calls_that_wait_for_a_follower_on_their_way_round_a_cut`. With pauses of 1.5 s, calls waited 3 s in each.

## Just after an overload: partly open

A caller that has heard of long queues may inquire early only once in 5 s. If it had spent that inquiry, a failover took it up to 4 s. Now one prompt answer from the leader that it asked about gives the inquiry back.
The test is `a_caller_that_has_seen_an_overload_end_leaves_a_paused_leader_within_a_second`.

So does an informant's word that the leader has no queue. The test is `a_caller_that_has_not_seen_an_overload_end_leaves_a_paused_leader_within_a_second`, whose call had waited 3 s. The crowds of `crates/routing/tests/calls/crowd.rs` still recover.

A caller whose last news is of a long queue cannot tell the failure from more of the overload without asking. We tried giving the inquiry back with any answer of that leader, however late.
Both crowds then never recover (8 s or more, and 17 s or more): their inquiries keep the nodes overloaded. That is worse, so it was not kept.
`known_bug_34_so_does_one_whose_last_news_is_of_a_long_queue` shows what is left.

A second attempt, `110b6814`, gives the inquiry back once the reported queue has had time to pass. That test then passes, as do the crowds of `routing` and of the simulator. With twice that time it still fails.
But the model's thin crowd recovers later, and it already misses the 10 s of promise 12 (bug 37). These are seconds, under five seeds:

| slow nodes of 32 | before | with it |
| --- | --- | --- |
| 1 | 1.1, 3.6, 0.9, 3.0, 1.9 | 1.1, 3.9, 0.9, 3.2, 1.9 |
| 16 | 10.7, 6.1, 7.7, 8.9, 8.0 | 11.5, 6.2, 7.9, 9.8, 8.6 |

So it was not kept. No real crowd was tried, for want of idle cores. If one recovers as fast with it, it should come back.

## What was tried to break it

In the simulator, with 2,000 callers and two shards, one node, two or all three were paused for 20 or 70 s, with their clocks running or stopped. Ten seconds later no payment took over 3 ms, and a failover just then took 0.61 s at most.

## What it costs

No format changes. A crowd whose leader is truly more than 2 s behind now sends it a frame every 2 s at the least, as that leader's own answers already told it to. The fix is in the library, so callers must be rebuilt.
