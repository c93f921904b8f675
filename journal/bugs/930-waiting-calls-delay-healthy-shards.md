# 930. Calls that waited for dead shards delayed those to healthy ones

**Found by** one drill of `7e23de0a`, with two shards of four down for a minute. It was not traced then.

**How it showed.** `pennyrail drill scenarios/two-dead-shards.toml --scale 0.17 --store folder` has 1,700 callers and 33,000 calls a second. With those and twelve nodes on four cores, the callers fell up to 33 s behind.

**A wrong guess.** Payments to payees in a dead shard seemed to be retried without end. They already queue in a throttle.

**Causes.** A profile of the callers had `Calls::tick` and `wake` on top. Printing each end of an outage showed that every caller ended that of one shard about every 10 s.

1. A call was held only when it was about to be sent. One that had an attempt already, as all do from the first 2 s of an outage, woke every 120 ms until the outage's end.
2. One shard still had its leader's process. After [that node's rest](../../crates/routing/src/calls/suspicion.rs) of 9 s, a caller heard again from a node that had heard from the leader, by reading probably one outside the shard, which knows no more than that the process runs. That ended the outage, and released every held call. Each then joined those of the first cause.

**Fix.** A call that wakes is held too. A word that the leader is alive lets one new trial go, and only the shard's own answer releases the rest.

| one run each | the callers' lag, p99 of the worst second, from 5 s into the outage until 2 s before its end |
| --- | --- |
| before | 32.8 s |
| with the first fix alone | 3.4 s, and 15 s just before the end |
| with both | 0.16 s |

**Cost.** After a leader's silence of over 2 s, held calls may leave one round trip later.

**Tests.** `calls_from_before_a_shard_was_known_to_be_down_cost_nothing_while_they_wait` and `a_word_that_the_leader_is_alive_lets_one_call_try_before_all_the_others`. Each failed without its fix.

**What remains** is [bug 1060](1060-the-start-and-the-end-of-an-outage.md): on those four cores the drill still fails.
