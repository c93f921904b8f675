# 2680. An overruled winner ignored the archive's return

**Found by** independent testing of [the fix of bug 2420](2420-a-restored-machine-undoes-an-overruled-payment.md). No release had it. **Fixed.**

**How it showed.** A shard is overruled, and its leader dies. The archive returns, and the two sound replicas serve nothing.

**Cause.** A winner takes the archive for away until it has stored a mark, which it may do only after a comparison, which needs its first entry. Until then it went by the overruling *instead of* the archive.
That did no harm while an overruling allowed all that the archive does.

**Fix.** It commits whatever either of them allows.

**Test.** `reverted_machines::an_overruled_shard_that_has_lost_a_voter_*`, which was seen to fail without the fix.

**Cost.** None.
