# 352. After a zone's loss at the peak, a payment waited 7.6 s

**Found by** the drill `zone-out --tls --http` [at full size](../measurements/the-final-build.md). It stays open until that drill has passed at full size.

**How it showed again.** With the judge of [each write](397-a-drill-ignores-one-long-wait.md), 57 of 12.6 million were late, and the longest took 4.4 s. The ten that were printed began at the zone's return, and took 3.2 to 3.7 s.

**A wrong guess** was that a returning node takes calls and holds them. But the longest waits began 77 to 81 s in, when no zone was returning. Both spells had a median of 0.3 to 0.6 s, and the generator itself lagged by over a second: the machine was saturated.

**Cause, at an eighth of the size.** Six nodes and their load shared four cores, and the callers logged each step of each slow call. The 71 calls that took over 3 s just after the cut spent, on average:

| | ms |
| --- | --- |
| in a TLS handshake that ended | 1,570 |
| in one that timed out | 1,218 |
| at a node that was cut off, until its 503 | 544 |
| in the caller's queue and backoff | 558 |
| at the node that paid | 77 |

- Each retry that found no idle connection opened its own, and waited for it even when others had become free. The packages take whichever is free first.
- In another such run the generator's threads for handshakes were runnable all the time, and the nodes' doors for about half of it. The generator's lag does not count that queue.
- A retry avoided only its last node, so some went to the lost zone four times.

In no run did a node hold a call at its return while the machine had time to spare. A timeout of 1 s, then a handshake that times out after 2, and then an answer would give the 3.2 to 3.7 s. One more timeout would give the 7.6 s.
That is an inference, since no call was traced at full size.

**Fix.** The drill's retry takes whichever suitable connection is free first, and asks every node before it asks one again. The nodes are unchanged.

| the first 50 s at `--scale 0.1`, on six nodes and four busy cores | late writes | longest commit, s |
| --- | --- | --- |
| before | 1,517 and 369 | 4.6 and 4.2 |
| after | none, twice | 1.9 and 2.2 |

The runs alternated, and the builds differ by other fixes too. The generator lagged by up to 1.2 s in each first run, and 0.7 in each second.

**What is left.** A drill's caller has eight requests under way at most, and makes about 18 a second at the peak. So its own queue grows whenever a saturated machine takes over 0.44 s to answer.

**Tests.** `a_retry_takes_a_connection_that_is_free_before_a_new_one_is_open` and `a_call_asks_every_node_before_it_asks_any_again`.
`by_hand_known_bug_352_no_payment_waits_long_after_a_zones_loss_at_the_peak` plays the drill. It needs `--release` and 32 idle cores, so CI skips it.

**At full size,** before that fix, one run of `8671ccd4` had 57 late writes of 12.6 million, and [three with log marks](../measurements/what-the-fixes-cost.md#a-zones-loss-with-log-marks) failed too.

**In format 6** [it passed once](../measurements/faults-at-full-size.md), with a longest wait of 1.3 s. It still collapses on a starved host.
