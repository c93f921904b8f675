# 65. Two refills at once both answered 200, and left the cashiers with twice their balance

**How it showed.** Two refills to 600 read the same balances, and each drew what was missing. Both succeeded, and every cashier held 1,188.

**Cause.** A refill paid by a balance that it had read, and did not look again.

**Fix.** A refill reads a cashier again after each payment. After a draw it returns what is over, and after a return it draws what is missing. Top-ups only lower a balance, so they never keep it going.
Whichever refill pays a cashier last therefore leaves it at the balance. Refills that correct each other pause at random, and one that has not ended in ten rounds gets 409.

Keys in a series, as [a load's](07-load-funds-twice.md), were the other design. Every refill would then have needed the archive.

**Test.** `refills_that_run_at_once_leave_each_cashier_with_the_balance` in `crates/client/tests/scripted_node.rs`, which fails without the fix.

**Cost.** A refill reads each cashier three times, and counts as 5,120 requests against a token's rate where it counted as 4,096.
