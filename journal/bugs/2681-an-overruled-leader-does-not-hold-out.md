# 2681. An overruled leader did not hold out for a rebooted voter

**Found by** independent testing of [the fix of bug 2420](2420-a-restored-machine-undoes-an-overruled-payment.md). No release had it. **Fixed.**

**How it showed.** An overruled leader has read its log mark while the store was briefly back, but has made no comparison. A follower reboots. All three nodes are up, and nothing is served until the archive returns.

**Cause.** Such a leader asks the archive for nothing, so no request fails, and it did not count as blocked. Only a blocked leader steps down for a unanimous election.

**Fix.** A leader on a waiver is blocked whenever its commits stall.

**Test.** `reverted_machines::an_overruled_shard_takes_back_a_rebooted_voter_*`. Without the fix it failed under the 3 seeds of 20 that meet that moment.

**Cost.** None.
