# 1060. On full cores, the start and the end of a long outage delay healthy shards

**Open.** It breaks the isolation of failures, and the limit on a write's wait. No answer was wrong.

**Found by** the drill of [bug 930](930-waiting-calls-delay-healthy-shards.md), after that fix, with 1,700 callers and twelve nodes on four cores. It has not been run on more.

**How it showed.** In the outage's first two seconds the callers lagged by 1.1 s, and calls to healthy shards took just over a second. When the shards came back, the callers lagged by 11 s.

**Probable causes,** not shown. Until a shard counts as down, after 2 s, each of its calls is retried. At its return each caller sends all that it has held at once, here about a million calls in all.
A new route does that as well as an answer, so there are several waves, and a profile then looks as bug 930's did.
The drill's 425 callers to a process share one thread, so a new call waits behind other callers' backlogs.

**What was tried.** To keep calls held across a new route, until the trial is answered, left the lag at 10 s in one run. The commit "Keep calls held across a later route" has it.

Commit `866ac62c` releases held calls in a window of 32 that grows with each prompt answer, apart from new calls. It did not help. At `--scale 0.08` on three shared cores, the callers lagged by 18.5 s with it and 8.7 s without, and the backlog took 9 s longer to drain.
That is one run of each, on a host with a load of over 100, and the two builds differed in other fixes too. So it shows no gain, and proves no loss. The window was taken out, since it delays every backlog.

**What is left to try.** The same comparison on idle cores, with a profile of the callers' thread.

**Test.** `by_hand_known_bug_1060_no_call_waits_for_the_start_or_the_end_of_another_shards_outage`.
