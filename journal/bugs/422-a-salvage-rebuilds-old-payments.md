# 422. Without one file, a salvage gives old payments a second outcome

**Found by** independent testing of the fix of bug 307, which had brought it.

**How it showed.** The file with a purchase's debit was missing, and its fee's credit survived. The salvage rebuilt it as a payment of the fee alone, though it was before the window. Its retry got `idempotency_conflict`.

**Cause.** If the money did not add up, every credit whose debit might be in an unreadable file was rebuilt.

**Fix.** Such a credit from before the window is left alone, since the survivor has its debit. Its key gets "try again" until the file is back. That compares dates, but a wrong one leaves the key unanswered while the file is missing. It costs nothing.

**The test** is `a_payment_from_before_the_window_is_not_rebuilt_though_its_debits_file_is_missing`. The first script is `salvage_rebuilds_old_payments.py` in `scripts/salvage`.

Doubtful debits are [no longer rebuilt](../decisions/gaps-in-history.md), and the tests of that have been [replaced](../verification/test-changes.md#gaps-and-breakdowns-in-a-salvage).
