# 2080. After a pause of all nodes, a payment waited for an overdue hold

**Found by** a check of clients' records under faults, on `0765af22`. **Fixed in part.**

**How it showed.** All processes were stopped for 13 s under a hold of 12. A payment that needed its money then waited 11 s, though every clock was right.

**Cause.** No pause counted, since every clock shows the same after a leap. [Bug 464](464-a-shared-leap-shortens-holds.md) had shown that neither the store's clock nor a signal tells the two apart.

**Fix.** [The kernel counts the pause](../decisions/chimes.md), and what it has watched counts like a restart.

**Cost.** Each node keeps a connection to itself on loopback, with two packets a second, and makes up to 100 more system calls a second.

**What is left.** Up to 3 s and 2.4% of a pause are not proved, and among over seven nodes about twice that. A pause of whole machines stops their kernels too. The nodes then see just what they would after a leap of every clock,
in which the hold must stay whole and the payment must not be rejected. So the payment waits in both histories.

**Tests.** `a_hold_is_hardly_late_after_a_pause_of_every_process` failed without the fix. `no_leap_within_such_a_pause_passes_for_time` guards it, as do the seeds of leaps. `known_bug_2080_*` shows the rest.
