# 1825. The calm ended before a hold that seemed overdue could

**Found by** six seeds of `leaps` and one of `finding-disaster`, each with a payment that got no answer in 30 s. Three of `leaps` and that one were traced. **The check was wrong.**

In `leaps`, every clock and the store's had leapt past the end of a hold of a minute. In the other, a ledger was restored from a backup that was dated 41 days ahead, with a hold of an hour.
No node can tell either from time that has passed, so promise 25 has the payer wait, until the lifetime is over.

**Fix.** The calm asks for just that. A call may outlast it only while its payer has a hold that seems overdue, and only if the store's clock has been wrong or the restored log is dated ahead. It is owed its answer 5 s after the hold is closed, or has had its lifetime since the calm began.

The first run that was allowed to go on found [bug 1821](1821-a-leap-passes-for-a-restart.md).

**What is left.** If such a payment is paid in the end and writes a receipt, that is overdue at once, since only the call's deadline has moved. `leaps` 70000049 fails so at `fbaa00f3`: its payment was paid at 64.8 s, and the run ended as stuck with that receipt just written.
In `settle`, work that appears after an excused wait should be timed from the end of that wait, as it is after a merge. That has not been done.
