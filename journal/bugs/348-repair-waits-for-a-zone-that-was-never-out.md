# 348. Repair waits 40 s if most of a zone's nodes are silent

**Found by** independent testing of durability and membership, on `158f405f`.

**How it showed.** Two of a zone's three machines were lost, and the third got their replicas after 40 s.

**Cause.** A repair first looks at a zone after 10 s, when part of it may be back. So it guessed that any zone with more silent nodes than live ones was returning.

**Fix.** A leader surveys the zone once when a voter has been silent for a second, and makes that guess only if the survey found no place. The first form of this fix caused [521](521-a-zones-blip-makes-repair-wait.md).

**Cost.** One survey for each shard that loses a voter in a zone. If a zone's first node is back within a second and the rest take over ten, it gets their replicas, as far as its memory allows.

**Test.** `a_repair_does_not_wait_for_the_return_of_a_zone_that_was_never_out`, which fails without the fix.
