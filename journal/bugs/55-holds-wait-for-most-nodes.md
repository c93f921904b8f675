# 55. After a restart, holds wait for most nodes

**How it showed.** Two seeds of 12,000, of `--faults sleepers` and `--faults trust`, ended with a hold that was never closed. At least half of their nodes were destroyed and never removed, and the rest had restarted.
Their leaders had no time in their logs. With one, holds are late by the outage.

**The cause.** Since [bug 6](06-holds-expire-early.md), a node that starts trusts only a time that a peer has kept, or that most of all nodes confirm.

**Why holds cannot expire on time.** Three nodes of seven that return after an hour, with the rest dead, see just what they would after a second, with clocks an hour ahead and the rest cut off. In the second case to expire a hold is
a wrong answer. Forgetting silent nodes, or trusting the date of the shard's last entry, fails in that same case. A leader could wait out each hold's whole lifetime on its monotonic clock, but the ledger does not keep lifetimes,
and holds would still be late.

**What an operator can do.** Start the other nodes, or remove them, which needs the first shard's majority. Captures and releases work meanwhile.

**The tests** are `known_bug_55_...` and the two after it, in `crates/sim/tests/hold_clocks.rs`. The simulator's operator now removes destroyed nodes when they are half or more.
