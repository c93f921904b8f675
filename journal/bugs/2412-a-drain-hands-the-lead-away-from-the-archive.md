# 2412. A drain handed the lead away from the only node with the archive

**Found by** the seeds that demand a payment after each `leave`: 31 of 2,000. **Fixed.**

**How it showed.** The leader n0 reached the archive and both followers. n1 and n2 had a wrong setting for the store, and did not reach each other. Payments went on until n0 was given notice. It handed the lead to n1, which had neither n2 nor anything to stand in for it.

**Cause.** To be leaving counted as worse in a leader than to lack the archive, though a node that is only drained can lead on.

**Fix.** Unless it is stopping, such a leader waits for a follower that has the archive. Its own replacement is one, and is preferred when the leader must step down.

**Test.** `a_shard_that_paid_before_a_node_had_notice_pays_once_that_has_left`, with the planted bug `a-drain-hands-the-lead-away-from-the-archive`.

**Cost.** In that case the node leads until its replica has been copied.
