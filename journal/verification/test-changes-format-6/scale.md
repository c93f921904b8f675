# Changes to tests: many nodes on one machine

| test | change | why it is as strict |
| --- | --- | --- |
| The drills' slow store | It has a thread for each core, where it had two. | Its delays, stalls and failures are drawn as before. With two threads among 300 busy nodes it took 5 to 20 s to answer, where its conditions say 25 ms, which no scenario asks for. The drill that showed this [still fails](../../bugs/1611-full-cores-after-a-power-cut.md). |
| The planted bug `neighbours-payee` | It quotes the new line that pairs payments with their payees' currencies. | It makes the same mistake there. |

c0feef32 cut `scouts::a_large_cluster_that_was_frozen_whole_*` from 6 seeds to 4, and gave no reason. It has 6 again, and passes. It keeps that commit's 35 s for a restarted scout's party to return, which come before the freeze.

**A second reader** of that, a model that did not write it, found it as strict. The 35 s only restore the story's premise, that the leader goes by a scout, which is asserted.
The test has no control: a cluster that never paid again after the freeze would pass it, as it would have before.
