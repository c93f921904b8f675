# 617. In format 4 a reverted leader spent a balance twice

**Found by** independent testing of the log marks on real processes.

**How it showed.** A payment and a read were confirmed with one follower and the archive. The leader was reverted, and confirmed a rival payment and a read with the other follower, in 9 runs of 9.

**Cause.** In format 4 a digest covered only the last entry, and both reads had the same date. So both logs gave the very same mark, which the archive took for a retry.

**Fix.** Half of a digest is now a chain over all the entries of the last term. Each replica works it out in memory, so no entry changes. A leader always knows it, since it began the term.
To end the entries of format 4 with the digest too would be simpler, and `158f405f` would pass over those bytes, by reading. It was not built, since that format is frozen.

**Test.** `a_reverted_leader_that_repeats_an_entry_after_a_rival_*` failed under each seed of format 4. The script is `scripts/core/617_twice_in_format_4.py`.

**Cost.** Each half has 32 bits. In format 4 a follower that has started from a snapshot of the present term may lack the chain until the next term, and then compares only the last entry. **That case is open** until `pennyrail upgrade`.
In `known_bug_617_*` it spends a balance twice, and the same story passes in format 5. A command that does nothing might carry the chain in format 4. That has not been tried.
