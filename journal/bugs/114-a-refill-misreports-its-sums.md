# 114. A refill reported less than it had moved

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A refill was killed, and the next ran beside top-ups. In 26 of 75 such refills the sums in the answer were wrong: one said `returned: 995` for 1,025,018 (D27). The balances were right.

**Cause.** A round's payments were added up only if none was rejected. A refill that follows an unfinished one goes on after a rejection, and so succeeded without that round's sums.

**Fix.** The run counts each payment when it sees it committed.

**Test.** `a_refill_counts_the_payments_of_a_round_in_which_one_was_rejected`, in `crates/client/tests/scripted_node.rs`, fails without the fix.

**Cost.** None.

**What was tried to break it.** Another tester reran the first case, in which none of 35 sums was wrong, and compared both sums with the reserve's statement on three shards, through 36 kills of nodes. None of 78 refills was wrong.
