# 2101. A leader that woke from a pause gave a revoked token an old outcome

**Found by** independent testing of the core with credentials on, on `0765af22`. It broke promise 19. The answer was true, and nothing moved. **Fixed** for outcomes and for an account's version.

**How it showed.** A leader was paused and cut off, and a token was revoked without it. On waking it answered that token's retry of a forgotten key, with the payer's balance.

**Cause.** Payments need no check of their token, "since they go through a log". A retry that the archive answers goes through none.

**Fix.** That answer now waits for a check of the token, as a redirect does. The check comes after the search, so a late key that is new pays nothing for it. A probe of a freeze, which tells a version, is checked too.

**Cost.** A retry of a forgotten key waits for one more round trip to the voters, which such retries share. It was not timed.

**What is left,** by reading. Over the binary port, such a leader can still say that a receipt is credited, that an account is not open, and how far its feed has got. None of these showed over HTTP. A check for each would put a round of statuses on every settlement and every poll of the feed.

**Test.** `a_leader_that_has_just_been_cut_off_gives_no_outcome_from_the_archive`, which was seen to fail without the fix.
