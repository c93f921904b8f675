# 2100. A merge's sealed giver, once cut off, took a revoked token

**Found by** independent testing of the core with credentials on, on `0765af22`. It broke promise 19. **Fixed.**

**How it showed.** The network parted just after a merge's closing parcel had left. A revocation was then confirmed without the giver's three nodes. They went on answering the revoked token, and took its revocation of a good one, which spread when the cut healed.

**Cause.** A revocation is confirmed once every *key* is covered, so a giver that has sealed all of its keys is not asked. But the check of a token took a quorum of any group with a marker, and such a giver keeps its marker. The two quorums did not meet.

**Fix.** A replica that has applied the seal of a merge counts in no check and no enrolment. Followers that have not applied it are at most a bare majority, which needs the fence's listing.

**Cost.** For the milliseconds of a merge's end, the giver's nodes must ask another shard. It needs no new format.

**Test.** `the_giver_of_a_sealed_merge_speaks_for_no_token`, which was seen to fail without the fix.
