# 65. Two refills at once both answered 200, and left the cashiers with twice their balance

**Found by** a developer who searched for more bugs.

**How it showed.** Two refills to 600 read the same balances, and each drew what was missing. Both succeeded, and every cashier held 1,188.

**Cause.** A refill paid by a balance that it had read, and did not look again.

**Fix.** A refill reads a cashier again after each payment. After a draw it returns what is over, and after a return it draws what is missing. Top-ups only lower a balance, so they never keep it going.
Whichever refill pays a cashier last therefore leaves it at the balance. Refills that correct each other pause at random. One that has not ended in ten rounds reads the statements of the cashiers that are left,
and gets 409 if another refill has paid one since it last read it.

Keys in a series, as [a load's](07-load-funds-twice.md), were the other design. Every refill would then have needed the archive. [Bug 92](92-a-failed-refill-lands-late.md) later found a way without it, and since then only the last of refills that overlap succeeds.

**Test.** `refills_that_run_at_once_leave_each_cashier_with_the_balance` in `crates/client/tests/scripted_node.rs`, which fails without the fix.

**What was tried to break it.** Refunds raise a cashier's balance, and the first fix took them for another refill. Beside 23,000 top-ups and as many repayments a second, a lone refill got 409 seven times in eight,
and once in eight beside 300 at one cashier. Before that fix it never had. It now returns an excess only once, unless it has drawn since, and the statements decide the rest. The same runs then gave no 409.
The tests are `customers_who_pay_a_cashier_do_not_make_a_refill_fail`, which fails without this, and `a_refill_that_another_keeps_undoing_is_no_success`.

**Cost.** A refill reads each cashier three times, and counts as 5,120 requests against a token's rate where it counted as 4,096.
