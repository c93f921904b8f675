# 541. One reverted leader stopped its shard for good

**Found by** independent testing of reverted machines, which restored a real process's memory with `ptrace`. The fix of [bug 500](500-a-reverted-leader-keeps-a-rival-entry.md) caused it, so it was in no release.

**How it showed.** One follower was away. The leader was reverted, and was sent a payment. The shard was `shard_outdated` from then on, though the other follower had everything.

**Cause.** That follower took a mere proposal, in a place where it had another entry, for a fork.

**Fix.** It raises its term instead. That deposes the leader, which retracts the entry.

**Test.** `a_reverted_leader_confirms_nothing_with_a_follower_that_has_the_payment` now wants the shard to serve again. The tester's script (`scripts/core/541_reverted_leader.py`) no longer shows the bug.

**Cost.** None.
