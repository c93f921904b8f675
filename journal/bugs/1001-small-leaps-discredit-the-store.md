# 1001. Small leaps discredit the store

**Found by** seed 1453 of `witnessed-leaps`. The code at fault is that of `7e23de0a`, which was not run.

**How it showed.** Every node's clocks leapt by 600 ms three times, and then by 5 s. The store's was right, and answered. An entry was dated 7.4 s ahead, against promise 30.

**Cause.** The nodes follow clocks that are a little ahead of the store's. That clock was then over a second behind a time that had "passed", so it counted as wrong, and had no veto on the large leap.

**Fix.** A store that is behind by no more than the nodes may have followed keeps its veto on clocks that are over 3 s from it.

**Test.** `small_leaps_of_every_node_do_not_discredit_the_store_before_a_large_one` failed without the fix, in both formats.
