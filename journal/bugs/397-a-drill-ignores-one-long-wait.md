# 397. A drill passes however long single payments wait

**Found by** a review of the checks, on `158f405f`. It is open.

**How it showed.** `zone-out` passed with a wait of 7.6 s, and a run on a starved machine with one of 114 s.

**Cause.** The judge of progress wants a range to answer *some* write every 2 s. A caller that alone is stuck, or a queue that grows, passes that.

**What is left to do.** Judge each write by the deadline that a range has, less the generator's own lag. A scenario must then say when it is an overload, or when its keys wait for the archive, since no limit is promised for those.

**Test.** `known_bug_397_one_payment_may_not_wait_long_though_the_others_are_answered`.
