# 691. A repair waits for the slower learner

**Found by** reading the fix of [264](264-four-voters-in-three-zones.md).

**How it showed.** In the simulator, a shard lost a voter while it grew from three to five, and one of its two learners was paused. It dropped the learner that had caught up, and stayed short of a voter.

**Cause.** `remove_learner` kept whichever came first in the roster.

**Fix.** It keeps one that answers, and of those the one with the most of the log. That costs nothing.

**Test.** `a_voter_that_is_lost_while_its_shard_grows_is_replaced_by_the_learner_that_is_further_on`, which failed without it.
