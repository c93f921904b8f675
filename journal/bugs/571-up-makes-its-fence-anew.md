# 571. `up` made its fence anew unasked

**Found by** independent testing of restores and the fence.

**How it showed.** `up` was started on a copy of its folder, or with its fence in a third place named `archive`. A restore from an older copy closed the old place, and both clusters paid.

**Cause.** It acted as `--old-place-gone` does, without trying the old place first.

**Fix.** It tries that first. To move the fence to the copy lost on paper, since the original would then take no history.

**Test.** `a_copy_of_a_local_cluster_keeps_to_the_fence_that_a_restore_would_close`, which fails without the fix, and `up_fence.py` in `scripts/fence`.

**Cost.** A copy whose original is deleted while it runs needs a restart within its lease. One that starts without its original still takes that to be gone, since a folder that was moved must start.

**What was tried against it.** Independent testing found that a third place named `archive` was still given up if it was away at a start. `up` now leaves a fence alone that was moved from this very folder. The test is `a_local_cluster_keeps_to_a_third_place_*`.
