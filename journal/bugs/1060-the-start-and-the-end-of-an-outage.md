# 1060. On full cores, the start and the end of a long outage delay healthy shards

**Open.** It breaks the isolation of failures, and the limit on a write's wait. No answer was wrong.

**Found by** the drill of [bug 930](930-waiting-calls-delay-healthy-shards.md), after that fix, with 1,700 callers and twelve nodes on four cores. It has not been run on more.

**How it showed.** In the outage's first two seconds the callers lagged by 1.1 s, and calls to healthy shards took just over a second. When the shards came back, the callers lagged by 11 s.

**Probable causes,** not shown. Until a shard counts as down, after 2 s, each of its calls is retried. At its return each caller sends all that it has held at once, here about a million calls in all.
A new route does that as well as an answer, so there are several waves, and a profile then looks as bug 930's did.
The drill's 425 callers to a process share one thread, so a new call waits behind other callers' backlogs.

**What was tried.** To keep calls held across a new route, until the trial is answered, left the lag at 10 s in one run. The commit "Keep calls held across a later route" has it.

**What might end it.** Release held calls in a window that grows with each answer, as a throttle does, and apart from new calls.

**Test.** `by_hand_known_bug_1060_no_call_waits_for_the_start_or_the_end_of_another_shards_outage`.
