# 2140. A salvage halts the cluster though the fence's second place is away

**Found by** independent testing of the operator's tools, on `0765af22`.

**How it showed.** The salvage stopped every healthy shard for good, and only then found that it could not change the fence.

**Cause.** It checked only the first place.

**Fix.** It reads the second too, before it halts anything. A place that can be read and not written is still found too late.

**Tests.** `a_salvage_halts_nothing_while_the_fences_second_place_is_away`.

**Cost.** None.
