# 1850. Restarts set back a time that no node's clock shows

**Found by** the scene `holds_through_leaps` on starved cores, on `da12cf7d`. **Open,** with no test of its own. The scene held on quieter cores.

The clocks of all three nodes had leapt ahead, and the store's was right. The nodes then restarted in turn. After that, 281 of 733 calls that were sent 50 ms or more after a hold's `expires_at`
captured the hold, or were rejected because of it.

| after | the median entry was dated before its call by |
| --- | --- |
| the leaps | nothing |
| one restart | 20 ms |
| two | 50 ms |
| three | 90 ms |

So the ledger's dates lagged by more than the scene's 50 ms, and a hold is overdue by those dates. Promise 30 allows such dates 3 s, but promise 25 does not say by which clock `expires_at` counts.

**Probable cause.** A node that starts takes the time from the others, as the earliest that their answer allows, which loses up to a round trip. With right clocks its own wall clock makes that good.
This was inferred from the table, and not traced in the code. A fix would keep the latest possible time as well, and judge holds by that.
