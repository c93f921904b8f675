# 2173. A fast caller's lost key is judged afresh

**Found by** reading, while [lost keys were first held back](../decisions/restoring-paused.md#holding-lost-keys-back).

**Cause.** A restored cluster holds back keys up to the date at which it can first serve, and a key may be dated 10 s ahead. So a lost key passed if its caller's clock was fast, and the old cluster confirmed it within 10 s of that date. That needs a lease of under 100 s.

| option | verdict |
| --- | --- |
| Hold back 10 s more | The new cluster's first payments would wait for `resume`. |
| Wait 10 s more | It lengthens every short outage by half. |
| **The old cluster takes no key that is dated after its lease** | Chosen. Every lease ends before the replacement serves, so every lost key is held back. It needs no state and no format. |

Dates are compared by the cluster's checked clocks, so the rule is as exact as those and the founder's are, with a tenth of the lease to spare. An old cluster that still ran 0.3.0 has not kept it; restore that with `--paused`.

**Tests.** `the_lost_key_of_a_caller_with_a_fast_clock_is_held_back` on real processes, and `a_key_that_is_dated_after_the_leases_end_waits_until_one_covers_it` in the simulator. Both were seen to fail without the fix. The planted bug is `a-key-outlives-the-lease`.

**Cost.** A key waits if it is further ahead than the lease has left. With a lease of 15 s or more, that happens only while the fence is away. With one of 2 s, a caller that is 9 s fast waits 7 s for each payment. Each payment reads its node's lease, which was not timed.
