# 51. A shard that was owed more credits than it could apply stalled its own payers

**Found by** a developer, in the simulator.

They waited for seconds in one queue with the deliveries, and senders that timed out added copies to it. Since `d96b85a`, two entries' worth of credits is in the log at a time, the rest is refused, and a refused
delivery is halved. [The decision](../decisions/deliveries.md#a-merchant-that-its-shard-cannot-keep-up-with) has the figures.

**Test.** `a_shard_that_is_owed_more_credits_than_it_can_apply_keeps_no_payer_waiting`, in `crates/sim/tests/suite/work.rs`.

**Cost.** A shard with slow disks takes fewer credits a second, so its senders' backlogs grow. A second reader found that audits then failed where they had not, which [is fixed](37-other-limits-of-time.md#an-audit-was-refused-behind-a-backlog-of-receipts-fixed).

**What was tried to break it.** The test's flood was spread over all the merchants of that shard, and run with its leader killed, with writes of up to 30 ms, with a fifth of the messages repeated, and with a merge of that shard.
The payers' p99 was under 150 ms, but for 570 ms with the merge. None waited a second, and every credit arrived once.
