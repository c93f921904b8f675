# Ceilings on lateness, and mends to the judges of the seeds

| test | change | why it is as strict |
| --- | --- | --- |
| `allow_lateness`, in the drills | It fails if a limit is missed by over 3 s, or by 11 s for bug 1060. Those are the known issues' figures. | Stricter. A ceiling on the longest wait would not do, since `dead-shards` excuses two minutes. So the checker now reports the longest overrun, after every excuse. |
| `known_bug_1360_*` | It plays all 900 seeds, and fails in earnest if a failover takes over 1.4 s. | Stricter. The longest that was known is 1.331 s. |
| `await_archive` | It also waits while a replica says that its half is sealed ([832](../../bugs/832-other-seeds-that-fail.md)). | The limit is the same, and more records must have arrived by it. |
| The seeds of `disaster` and `fence` | The backup that is chosen has its manifest synced (832). | The real restore syncs what it reads. |
| The judge of a salvage | It judges what a rebuilt fare owes by itself ([1824](../../bugs/1824-the-judge-misreads-a-rebuilt-fare.md)). | It compares that with the first answer and each retry. It no longer holds it against the fare's caps. |
| The calm | A payer whose hold seems overdue may wait for its lifetime ([1825](../../bugs/1825-the-calm-is-shorter-than-a-hold.md)). | Looser for those calls alone, which asked for the impossible. |
| The simulator's operator | It trusts a replica beside an ended group's that cannot be trusted ([1826](../../bugs/1826-the-simulated-operator-shuns-an-ended-group.md)). | `check_trust` and `check_count` are unchanged. |
| `one_wrong_clock_dates_nothing_early_*` | It has one more seed. | The others stay. |
| `an_answer_that_takes_most_of_a_second_*` | Its story is a function, which a new test shares. | The times and assertions are the same. |

[The planted bugs that moved](../../decisions/planted-bugs.md#the-third) are listed with their run.
