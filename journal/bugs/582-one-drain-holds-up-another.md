# 582. A voter that has no place to go holds up the others

**Found by** reading, during the fix of [581](581-a-shard-stays-on-a-full-disk.md), which would have made it common.

**How it would show.** Two of a shard's voters should move, and the zone of the first has no spare that answers. The second then never moves.

**Cause.** A leader always proposed the first such voter of its roster.

**Fix.** They take turns, as repairs already did. It costs nothing.

**Test.** `a_drained_voter_that_has_no_place_holds_up_no_other`.
