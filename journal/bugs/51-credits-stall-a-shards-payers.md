# 51. A shard that was owed more credits than it could apply stalled its own payers

They waited for seconds in one queue with the deliveries, and senders that timed out added copies to it. Since `d96b85a`, two entries' worth of credits is in the log at a time, the rest is refused, and a refused
delivery is halved. [The decision](../decisions/deliveries.md#a-merchant-that-its-shard-cannot-keep-up-with) has the figures.

**Test.** `a_shard_that_is_owed_more_credits_than_it_can_apply_keeps_no_payer_waiting`, in `crates/sim/tests/work.rs`.

**Cost.** A shard with slow disks takes fewer credits a second, so its senders' backlogs grow. A second reader found that audits then failed where they had not, which [is fixed](37-other-limits-of-time.md#an-audit-was-refused-behind-a-backlog-of-receipts-fixed).
