# 1953. An overdue hold keeps its listed capture from being reinstated

**Found by** independent testing on real processes, on `da12cf7d`. It broke promise 35, and lost a confirmed fare for an operator who followed the guide.

**How it shows.** A hold is archived, its capture is not, and the shard is lost. The salvage rebuilds the hold, whose date passes before the new cluster serves. The listed capture gets 503 throughout the pause, and `hold_not_open` for good after it.

**Cause.** The ledger reinstates a listed request whatever the holds' dates. But the leader has two checks of its own, at admission and as it dates the entry, which keep out a payment that an overdue hold would decide. Those did not know of the list. Two features met, and each had been tested alone.

**Fixed.** The leader skips both for any request that will be reinstated, so closings and payments that need the hold's money are covered too. A hold that had really expired still keeps its money until it is released, and the guide now says to do that.

**Test.** `a_listed_capture_is_reinstated_though_its_hold_is_overdue`. It still failed when only the first check had been mended, which is how the second was found.
