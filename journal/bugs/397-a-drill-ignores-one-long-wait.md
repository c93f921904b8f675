# 397. A drill passes however long single payments wait

**Found by** a review of the checks, on `158f405f`.

**How it showed.** `zone-out` passed with a wait of 7.6 s, and a run on a starved machine with one of 114 s.

**Cause.** The judge of progress wants a range to answer *some* write every 2 s. A caller that alone is stuck, or a queue that grows, passes that.

**Fix.** Each write has the deadline that its range has. The tester may excuse a longer wait: a drill does for its generator's lag, for an old key while the archive is cut off, and for an overload that the scenario names.

The simulator's seeds are judged so too. Only two tests needed an excuse: one overload, and the `lasting` seeds in which a leader cannot reach the archive, where an old key waited up to 2.8 s.

**Test.** `one_payment_may_not_wait_long_though_the_others_are_answered`, which was an expected failure.

**Cost.** A drill on a machine that cannot carry its load now fails.

**What was tried.** 400 fresh seeds of each of eight families found no other long wait.
