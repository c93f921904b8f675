# 402. After a restart of `up`, a replacement waited 7.7 days

**Found by** a review of the fix of [384](384-a-damaged-link-defeats-both-remedies.md). No release had it.

**How it showed.** Each start of a local cluster added a link to its fence.

**Cause.** `up` makes its fence anew at each start, in case its folder is a copy. That had come to add a link even to a sound fence, and such a link presumes the longest lease.

**Fix.** `Fence::recreate` leaves alone a fence that is sound at the very place where it is to be made.

**Test.** `a_fence_that_is_sound_where_it_is_to_be_made_anew_stays_as_it_is` and `a_local_cluster_that_starts_again_keeps_its_fence_as_it_was`.

**Cost.** None.
