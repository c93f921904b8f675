# 71. Keys of any future date are paid if the clocks step back soon after a restart

**Found by** the outside check.

**How it showed.** In seed 21 of the outside check, on `b542a5d6`, two new keys that were dated 30 days ahead were paid (D16). A node had restarted 3 s before, and led their shard, when every clock stepped back a day.
The other four nodes still trusted the right time, and refused such keys. Each payment was made once, as asked, so no money was lost.

**Cause.** It is a price of [the fix of bug 33](33-power-cut-with-clocks-behind.md). A node that trusts no time yet, and finds the clocks behind its log, refuses no key for its date. `c61c1d0` refused these keys.

**Test.** The scene `future_keys_after_a_restart`. On `b542a5d6`, 11 of 120 such keys were paid after one node had restarted, and 120 of 120 after a power cut. It holds on `c61c1d0`.

**The fix**, of the first part. If the node's peers trust a time that is not behind its log, that bounds keys at once. It cost nothing. The test is `but_a_time_that_the_peers_have_kept_...`, in `cluster/clock.rs`.
On `1b2a7902` the scene had none of 120 paid after a restart.

**What was tried to break it.** With that fix the scene's first part held, and after the power cut 120 of 120 keys were still paid.

**The second fix** is a bound. A node whose clocks are behind its log takes keys as if it had been off for a day at most. The whole scene now holds. The test is `an_early_key_is_refused_...` in `crates/sim/tests/hold_clocks.rs`.
It costs this: if the clocks are behind the log after an outage of over a day, right keys are refused until the clocks are set, as they were in `c61c1d0`. That refusal is not final.

**What is left, and why.** A key that is under a day ahead is still paid. If every node has restarted with its clock behind its log, a key that is an hour ahead looks just like a right key after an outage of an hour:
the logs, the clocks and the request are the same in both. One must be refused and the other paid, so any bound only trades this bug for bug 33. The test is `known_bug_71_...`.

**Since [holds count time](../decisions/counting-time.md).** The allowance is 15 minutes in place of a day, so `a_key_an_hour_early_is_refused_...` passes. With none, a reboot that resets every clock would stop all payments, which `clocks/long-power-cut-with-clocks-reset` forbids.

**Fixed.** [The store's clock](../decisions/the-stores-clock.md) tells the outage's length. If it cannot, a key within the 15 minutes waits. So one machine with no clock battery takes no payment until its clock is set. The test is `no_early_key_is_paid_though_the_stores_clock_is_behind_the_log_too`.
