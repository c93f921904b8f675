# Ceilings on lateness, and mends to the judges of the seeds

| test | change | why it is as strict |
| --- | --- | --- |
| `allow_lateness`, in the drills | It fails if a limit is missed by over 3 s, or by 11 s for bug 1060. Those were the known issues' figures. | Stricter. A ceiling on the longest wait would not do, since `dead-shards` excuses two minutes. So the checker now reports the longest overrun, after every excuse. |
| `known_bug_1360_*` | It plays all 900 seeds, and fails in earnest if a failover takes over 1.4 s. | Stricter. The longest that was known is 1.331 s. |
| `await_archive` | It also waits while a replica says that its half is sealed ([832](../../bugs/832-other-seeds-that-fail.md)). | The limit is the same, and more records must have arrived by it. |
| The seeds of `disaster` and `fence` | The backup that is chosen has its manifest synced (832). | The real restore syncs what it reads. |
| The judge of a salvage | It judges what a rebuilt fare owes by itself ([1824](../../bugs/1824-the-judge-misreads-a-rebuilt-fare.md)). | It compares that with the first answer and each retry. It no longer holds it against the fare's caps. |
| The calm | A payer whose hold seems overdue may wait for its lifetime ([1825](../../bugs/1825-the-calm-is-shorter-than-a-hold.md)). | Looser for those calls alone, which asked for the impossible. |
| The simulator's operator | It trusts a replica beside an ended group's that cannot be trusted ([1826](../../bugs/1826-the-simulated-operator-shuns-an-ended-group.md)). | `check_trust` and `check_count` are unchanged. |
| `one_wrong_clock_dates_nothing_early_*` | It has one more seed. | The others stay. |
| `an_answer_that_takes_most_of_a_second_*` | Its story is a function, which a new test shares. | The times and assertions are the same. |

[The planted bugs that moved](../../decisions/planted-bugs.md#the-third) are listed with their run.

## What the ceiling found at once

Of the six drills beside the slow store, run three at a time on six busy cores, five passed. In `late-keys` one payment was 5.8 s over its limit. It was a replay, sent 0.2 s into an outage of the archive, and answered 0.1 s after that.
The judge excuses only a key that is older than the retry window when it is sent. This one most likely grew old on its way, since a shard that had stopped would have delayed many more. The history was not kept, so that is not proved.

The judge now also excuses a replay whose key is from before the outage, and is old within 2 s of its call. **That is looser,** for the drills beside a folder too, and only for those calls. The ceiling is unchanged.
Both drills of handoffs beside the slow store then passed, once each. That says little, since the call is rare.

## A second reading

It is by a second reader, a model that wrote none of them, and ran none.

| change | verdict |
| --- | --- |
| The two ceilings, `await_archive`, the added seed and the shared story | As strict, or stricter. |
| The manifest | As strict. The real reader does sync it. |
| The judge of a salvage | Stricter on retries. If the first call had no answer, any figure passes that the fare could have owed. |
| The calm | Looser, and within promise 25. It excuses every payment of that payer, and not only one that the hold would decide. |
| The operator | It steps in more often, and the checks on what a node trusts are the same. |
| The planted bugs that moved | Each still makes its fault, by reading. Seven are now given to tests of one part, so they no longer show that the simulator would notice. |
| The drill's excuse for a replay | **Weaker, and the old judge was not shown to be wrong.** In `late-keys` the window is 1 s, so every replay from before the outage is excused, however young its key, and with no handoff. That adds only an outage's first second, where a shard that forgot keys early would show. |

**That excuse has been taken out again.** A key now counts as old only if it was so by the end of the generator's own lag in that second. The drills have not run with that remnant.
The second reader found it looser only by a delay that the generator has measured, which is right, since the record has when a call was due and not when it left.
The late call is thus unexplained, and `late-keys` may fail its ceiling again. It is listed under [bug 505](../../bugs/505-a-slow-archive-delays-a-failover.md).

Later, three more changed. The second reader found each as strict: `a_suspect_is_chosen_last_*` has other nodes, so that it fails without its fix; `nor_is_one_whose_timer_has_lost_time` shares its story with a new test;
and the planted bug `captures-go-by-an-old-reading` now switches off both of the leader's checks, so it no longer shows that a test needs the first alone.
