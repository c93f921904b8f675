# 446. The store's clock shares an error of most nodes

**Moved to [the fault model](../../docs/concepts/fault-model.md#what-no-design-can-cover),** since no node can tell it from a run without the fault. Its expected failures now [assert the most that is possible](../verification/test-changes-format-6/time.md).

The rest is as it stood before.

**Found by** the author of the fix of bugs 442 and 443, of which it is the rest.

**How it shows.** One bad time server sets the nodes and the fence's store, or all are on one machine. Entries are misdated, and dates step back when it is mended. A change while the nodes are down shortens holds. Dates are also wrong if the store cannot be read.

**Cause.** Every clock that there is shows what it would after a real outage, or a real correction.

**Fixed in part, by [the uptime](../decisions/gaps-and-uptime.md).** A change while the nodes are down shortens no hold unless most machines have rebooted. While the store is away, clocks that step ahead, or restart wrong, date nothing. The restarts need format 5. `stops::a_hold_is_whole_though_the_store_shares_*` and `clocks_that_contradict_their_uptimes_*` failed without that.

**The rest has no fix.** In each pair, every clock, packet and file is the same.

| history | its twin | why no answer suits both |
| --- | --- | --- |
| A power cut of a second, after which every clock is three hours ahead. | A power cut of three hours, with right clocks. | Promises 10 and 25 want the twin served, and its holds closed. To wait is to wait for ever, since no clock will be set. |
| Every clock steps an hour ahead, the store's too. | Every clock was an hour behind, and is set right. | The old time misdates the twin, whose clocks are all right (promise 30). A wait never ends there. |
| Every node's clocks and uptime leap while the store is away. | All are paused, in an outage of the archive. | Promise 16 wants the twin served. |
| Every clock and uptime leaps three hours, the store's too, while all nodes restart. | They are down for three hours. | As in the first row. |

A store that shared the error of just one node of two did have a fix: [bug 651](651-the-store-outvotes-a-right-clock.md).

**Tests.** The three tests `known_bug_446_*` are expected to fail.
