# 240. A payment beyond the whole balance waited for an overdue hold

It cost time, and came with the fix of [144](144-an-overdue-hold-decides-payments.md).

**How it showed.** Seed 68 of `--faults disaster` was stuck on `b9257bc5`. In the restored cluster, a payment of 94 from a balance of 68 got "try again" for all 30 s of the calm.

**The cause.** The backup was cut just after a hold of 3 was opened for an hour, so the hold still had its timer. It was restored eleven days later by the clocks: overdue, with an hour left to count.
The leader deferred every payment beyond the *available* balance, even one that would fail without the hold. The first suspect, the [load through the log](../decisions/restore.md), had no part in it.

| option | verdict |
| --- | --- |
| A restore adds the backup's age to each timer. | The backup's date comes from clocks too. In this seed it was two days early, so a hold could close early. |
| The ledger refuses a marked payment that only a hold would reject. | Exact, but it needs a new command, and does nothing for format 3. |
| The leader proposes a payment that exceeds the balance plus every credit ahead of it in the log. | Chosen. No hold can decide that outcome. |

**What is left.** A payment that does need such a hold's money still waits until the hold is released or its timer runs out, as the known issues say. The simulator calls that stuck, as in [175](175-a-hold-from-a-wrong-time-blocks-its-payer.md).

**The tests** are in `crates/sim/tests/suite/hold_clocks/unaffordable.rs`.
