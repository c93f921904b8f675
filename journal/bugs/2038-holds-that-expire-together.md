# 2038. Holds that expire together stalled their payers

**Found by** independent testing at the limits, on `0765af22`. **Fixed.**

**How it showed.** 600,000 holds of one shard ended in the same second. A rider who then spent the held money waited 9 to 20 s.

**Cause.** A leader closed 1,024 holds in one command, in the order of their buckets, and proposed the next only at a tick. A deferred payment hurried nothing.

**Fix.** The leader notes each account whose call it defers for an overdue hold, and its next command begins with those. While it is behind, each command follows as soon as the last is applied.

**Cost.** A crowd is closed sooner, and so takes a larger share of the loop meanwhile: about a millisecond for each commit.

**Test.** `a_hold_that_a_payment_waits_for_is_closed_before_the_crowd_*` failed without the fix.
