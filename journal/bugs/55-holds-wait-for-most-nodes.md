# 55. After a restart, holds wait for most nodes

**Moved to [the fault model](../../docs/concepts/fault-model.md#what-no-design-can-cover),** since no node can tell it from a run without the fault. Its expected failures now [assert the most that is possible](../verification/test-changes-format-6/time.md).

**Test of what is open.** `known_bug_55_*` is expected to fail. Three nodes of seven return from a power cut, and a payment waits for an overdue hold.

The rest is as it stood before.

**Found by** the simulator's seeds.

**How it showed.** Two seeds of 12,000, of `--faults sleepers` and `--faults trust`, ended with a hold that was never closed. At least half of their nodes were destroyed and never removed, and the rest had restarted.
Their leaders had no time in their logs. With one, holds are late by the outage.

**The cause.** Since [bug 6](06-holds-expire-early.md), a node that starts trusts only a time that a peer has kept, or that most of all nodes confirm.

**The fix.** Such a leader closes holds by their [timers](06-holds-expire-early.md#polls-and-timers). A timer alone is not enough: if the clocks that are left are an hour ahead, the hold was answered with a date an hour late, and must keep it.
The hold's key tells the two cases apart, since its caller's clock dated it. A hold closes once its lifetime has been counted, and both the nodes' clocks and its key's date plus its age have reached `expires_at`.
So a hold that is opened with a fresh key expires on time, and one that seems due gets a timer, even if no log has a time. The simulator's operator no longer removes destroyed nodes.

Seeds 40491 and 41455 of `--faults upgrade`, the only two of 3,000 to fail, then showed the same in format 2: four nodes of seven were destroyed, which also kept the cluster from its upgrade.
That format can log no timer, so the leader keeps in its memory those of holds that seem due. It closes them with the old command, dated before any hold of those accounts whose timer still runs.

**The tests** are `holds_expire_on_time_after_a_restart_...` and the five after it, in `crates/sim/tests/hold_clocks.rs`.

**What it cost.** A shard logs the ages of such holds, a thousand a second at most. If the caller's clock is ahead as well as every node's that is up, the hold lasts its lifetime, and reaches its date only by those clocks.

**What is left, and why.** A hold from before the restart is late by up to the outage. Three nodes of seven that return after an hour, with the rest dead, see just what they would after a second, with clocks an hour ahead and the rest cut off.
No monotonic clock ran meanwhile, and the hold's key is as old in both. In the second case to expire it is a wrong answer. The keys of *other* callers would tell, but then one caller's wrong clock could close everybody's holds.
For the same reason a hold with a timer does not count an outage. In format 2 a timer begins only when its hold seems due, and again with each leader, and 1,024 accounts of a shard are timed at once. The test is `known_bug_55_...`.

**What an operator can do.** Start the other nodes, or remove them, which needs the first shard's majority. Captures and releases work meanwhile.

**What was tried to break it.** The stories of [bug 6](06-holds-expire-early.md#polls-and-timers) found one early expiry, which is fixed. Two limits of the rule are left, and neither shortens a lifetime.
A timer is slow if its leader's monotonic clock is. And if the clocks that are left are ahead, a hold closes before its `expires_at` by as much as its key was early. To the nodes that is just like a right key and right clocks. It has its own `known_bug_55_...`.

**Since [holds count time](../decisions/counting-time.md).** Such a late hold is not captured, and gets no payment rejected: see [bug 144](144-an-overdue-hold-decides-payments.md). The lateness itself is outside the fault model.

**Fixed by [the store's clock](../decisions/the-stores-clock.md).** A pause or an outage counts as far as that and the nodes' clocks both show it. The tests are `a_hold_from_before_a_restart_expires_on_time_though_most_nodes_are_gone` and `a_hold_is_on_time_after_a_pause_of_every_node`.

**Open again in part, as the price of [bug 464](464-a-shared-leap-shortens-holds.md).** A pause of all nodes that no signal tells of is the same run as a leap of every clock. A minority that reboots alone sees what it would with clocks as wrong as the store's. Both now make holds late, as in `158f405f`. `known_bug_55_*` is expected to fail.

**So does every other pause of all nodes,** since bug 464's second fix. No rule ends either part. In each pair every clock, signal, packet and file is the same. Promise 25 wants the hold closed in the first run, and open in its twin.

| history | its twin |
| --- | --- |
| All nodes are stopped for 30 s. | All are stopped for 0.1 s, in which every clock leaps by the rest. |
| Three nodes of seven boot after an hour. | They boot after a second, an hour ahead as the store is, and the four right ones are cut off. |

Late is a wait that a release ends, and early is a wrong answer, so the nodes wait. The two tests `known_bug_55_*` play the first column.
