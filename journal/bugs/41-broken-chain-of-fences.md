# 41. Deleting an abandoned restore's archive hides the live cluster from the next restore

**Found by** a developer, on a suspicion of the review of `c61c1d0`.

**How it showed.** A restore fails half way, the second attempt succeeds, and the operator deletes the first attempt's archive. The old archive's fence led only there, so a later restore
from the old archive failed. The guide then said to delete the fence, after which that restore left the live cluster unfenced: two live ledgers. A review suspected it, and the test
below showed the broken chain.

**Cause.** Each fence named only the next cluster, so the chain needed every archive that was ever in it.

**Fix.** A replacement that has fenced the end of the chain points every fence that it passed, and those of its ancestors, at itself. Those all come before it, so no race makes a cycle.
If one cannot be written, it still leads there by the longer way. The guide now says to edit the fence when an archive has moved.

**Test.** `the_live_cluster_is_found_after_the_archives_of_abandoned_restores_have_been_deleted`, in `crates/archive/tests/stores/disasters.rs`.

**Cost.** A replacement makes two more requests for each earlier archive, and waits for those that do not answer.

**What is left.** If the *latest* replacement's archive has been deleted, nothing can fence it, and the operator must still make sure that it has stopped.

**What was tried to break it.** Eight restores raced, in `restores_that_race_leave_one_cluster_unfenced_and_every_fence_leads_to_it`, and it held. By reading, a slow restore can point an earlier fence back at itself after
a later one has moved it on. The chain is then only longer, and if that archive is deleted, the next restore stops with an error.
