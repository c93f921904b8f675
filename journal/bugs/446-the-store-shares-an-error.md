# 446. The store's clock shares an error of most nodes

**Found by** the author of the fix of bugs 442 and 443, of which it is the rest.

**How it shows.** One bad time server sets the nodes and the fence's store, or all are on one machine. Entries are misdated, and dates step back when it is mended. A change while the nodes are down shortens holds. Dates are also wrong if the store cannot be read.

**Cause.** Every clock that there is shows what it would after a real outage, or a real correction.

**Open.** Nothing can tell those apart but a further clock. To wait whenever the store is silent would end that part, and would stop a cluster with right clocks that restarts or pauses in an outage of the archive.

**Test.** `known_bug_446_*` is expected to fail.
