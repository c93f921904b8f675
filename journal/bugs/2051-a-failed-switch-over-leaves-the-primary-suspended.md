# 2051. A failed switch-over leaves the primary suspended

**Found by** independent testing of the standby, on `0765af22`.

**How it showed.** The standby's bucket failed after the suspension, and no payment was taken for as long as that lasted.

**Cause.** To resume, the command had to bar the second place, and to announce the lease in the copy. Both were in that bucket.

**Fix.** A suspended link needs no bar, since the second place now says nothing of one. A lease that is given back is not announced.

**Tests.** `a_suspension_is_called_off_without_the_second_place_or_the_copy`. A switch-over now also gives up after 20 s of waiting for one thing.

**Cost.** None.
