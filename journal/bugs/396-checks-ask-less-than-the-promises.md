# 396. The checks ask less than the promises

**Found by** a review of the history up to `158f405f`. It is partly fixed.

**How it showed.** Promises 25, 30, 32 and 33 and the fault model had been narrowed after failed runs. The simulator allowed dates 4 s ahead, and two easings hid overdue holds.

**Cause.** A run that failed was answered with a limit in a document, or in the judge.

**Fixed.** The judge allows 1 s and no late capture, and the `disaster` seeds keep their holds. Promise 32 and the fault model's "wrong alike" are back, and promises 25 and 30 reach further.

An account with an unanswered `up_to` or closing is judged exactly until that call, and then by the count of its changes and the bounds of their sum (`an_account_with_an_unanswered_up_to_is_still_judged`).

**What is left.**

- Promise 33 still excepts a zone's loss (bug 264).
- The simulator's archive loses no unsynced names, and no invariant says that a breaker stays closed for a shard that serves.
- Of [the tests that became less strict](../verification/test-changes-format-5.md#less-strict) with format 5, those of clocks [are restored or replaced](../verification/test-changes.md#the-tests-of-clocks-after-the-uptime).
