# 403. Nodes kept to a fence's place that had been declared gone

**Found by** a reading of what was left of [400](400-a-false-declaration.md).

**How it showed.** The place came back after `--old-place-gone`, and nodes whose `--fence` named it took their leases there for good. A restore from a copy closed only the new fence, so both clusters served.

**Cause.** A fence that is made anew is named only in the archive, which a node did not ask while its own place answered.

**Fix.** After each look a node compares its link with the archive's, and goes over at its next look. That alone caused [452](452-an-older-copy-makes-two-ledgers.md), so it now goes by a link that it writes at the old place.

**Test.** `a_node_that_still_reaches_a_place_that_was_declared_gone_follows_the_new_fence`, which fails without the fix.

**Cost.** One more read of the archive after each look.

**What is left.** A node that reaches the old place and not the archive cannot learn of the new one.
