# 614. A reverted leader read a stale balance

**Found by** a lead from independent testing of the log marks, which the simulator confirmed. Further testing showed it on real processes, with `scripts/core/614_stale_read.py`.

**How it showed.** A leader took a read, and a payment just behind it, and confirmed that. It was reverted at once, and answered a new read with the balance from before the payment.

**Cause.** A read's entry holds only its date, and a reverted clock gives the same date again. So the leader wrote the very same entry, and both followers acknowledged it. They had not yet heard of a later commit.

**Fix.** A follower acknowledges all that it has of the leader's term, which deposes a leader that has forgotten some. An acknowledgement from before the revert may still be in flight,
so in format 5 an entry's last eight bytes also depend on its readers' call ids.

**Test.** `a_reverted_leader_that_repeats_an_entry_reads_nothing_stale` failed in both formats. `nor_does_one_that_hears_the_old_acknowledgements_again` has the second case.

**Cost.** One hash step for each read. Format 4 has no room for those bytes, so **the second case is open** until `pennyrail upgrade`, as `known_bug_614_*` shows.
A command of that format that does nothing might carry them instead. That has not been tried.
