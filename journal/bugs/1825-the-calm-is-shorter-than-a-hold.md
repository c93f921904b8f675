# 1825. The calm ended before a hold that seemed overdue could

**Found by** six seeds of `leaps` and one of `finding-disaster`, each with a payment that got no answer in 30 s. Three of `leaps` and that one were traced. **The check was wrong.**

In `leaps`, every clock and the store's had leapt past the end of a hold of a minute. In the other, a ledger was restored from a backup that was dated 41 days ahead, with a hold of an hour.
No node can tell either from time that has passed, so promise 25 has the payer wait, until the lifetime is over.

**Fix.** The calm asks for just that. A call may outlast it only while its payer has a hold that seems overdue, and only if the store's clock has been wrong or the restored log is dated ahead. It is owed its answer 5 s after the hold is closed, or has had its lifetime since the calm began.

The first run that was allowed to go on found [bug 1821](1821-a-leap-passes-for-a-restart.md).

**The rest.** If such a payment was paid in the end and wrote a receipt, that was overdue at once, since only the call's deadline had moved. `leaps` 70000049 failed so at `fbaa00f3`. Work that appears after an excused wait is now timed from the end of that wait, as it is after a merge. That seed has since been dealt afresh, so this has no test.

The excuse also covered every call of such a payer. It now covers only one that names the overdue hold, closes the account, lacks room for another hold, or may need held money beside the payer's other calls.
