# 12. A refill answered 200 before the cashiers were credited

**Found by** the review of `c61c1d0`.

**How it showed.** A partition held up the credits for over 5 s. The refill answered 200, and a top-up just after it was rejected for good.

**Cause.** `Client::refill_cashiers` waited for the credits, and then ignored whether they had arrived.

**Fix.** A credit that was not seen to arrive makes the outcome unknown, which is a 503. The first case now gets that.

**Test.** `a_refill_whose_credits_do_not_arrive_is_no_success` in `crates/client/tests/scripted_node.rs`, which fails without the fix.

**What was tried to break it.** Each refill that was repeated while credits were held up drew their money again, and the 503 invites a repeat. So a long partition could empty the reserve, and the
refill that at last succeeded left the cashier with several times its balance. Now a cashier that exists is first paid 1. The rest follows once that has arrived, behind any earlier credit, and the balance has been read again.
The other cashiers are still refilled. The test is `a_refill_that_is_repeated_while_credits_are_held_up_draws_their_money_once`.

**Cost.** A refill reads each cashier twice and pays it up to twice, and counts twice as much against a token's rate. Refills that run at the same moment are [bug 65](65-two-refills-at-once.md).
