# 12. A refill answered 200 before the cashiers were credited

**How it showed.** A partition held up the credits for over 5 s. The refill answered 200, and a top-up just after it was rejected for good.

**Cause.** `Client::refill_cashiers` waited for the credits, and then ignored whether they had arrived.

**Fix.** A credit that was not seen to arrive makes the outcome unknown, which is a 503. The first case now gets that.

**Test.** `a_refill_whose_credits_do_not_arrive_is_no_success` in `crates/client/tests/scripted_node.rs`, which fails without the fix.

**Cost.** None. As before, a refill that is repeated while credits are in flight leaves those cashiers with too much, until the next refill.
