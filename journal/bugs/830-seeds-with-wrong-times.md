# 830. Some seeds misdate an entry, or end a hold at the wrong time

**Fixed,** as four bugs. Its seeds pass, but they had moved with the code, so each cause has a test of its own.

| cause | fix | test |
| --- | --- | --- |
| Slow answers held the date behind a right clock. | Entries wait out all of that. | `an_answer_that_takes_most_of_a_second_dates_nothing_before_its_call` |
| A count that had lost pauses stood in for a wrong clock, or sided with it. | No count stands against a later clock that the store's agrees with, and entries wait for any that it matches. | `one_wrong_clock_dates_nothing_early_among_pauses_and_stalls`. Either rule alone leaves failures. |
| The leader judged a capture, or an `up_to` payment, by an earlier time than its entry got. | In format 6 the ledger refuses a payment whose outcome would differ without the overdue holds. | `an_overdue_hold_decides_no_payment` |
| Half of the machines booted after a shared step. | In format 6, [logged time](../decisions/logged-time.md). | `a_hold_is_whole_though_half_of_the_machines_boot_*`, and the fuzzer of timelines |

The rest is as it stood before.

**Found by** ten of [100,100 seeds](../verification/the-last-check.md#the-seeds). **It is open,** and no fix has been tried. It is probably several bugs.

| seeds | what happens | cause |
| --- | --- | --- |
| `orders` 9002016, `slow` 9003372, `clocks` 9003023, `notices` 9001211 | With right clocks, an entry is dated 1 to 37 ms before its call. | A repeated check takes answers of up to a second old, and `Estimate::follow` holds the date to 750 ms after them. The numbers were matched only for the first. |
| `clocks` 9003478, 9001692 | Beside one wrong clock, an entry is 1,041 or 625 ms early. | The leader dated by its kept time, which pauses had left behind, while the third node was stalled. |
| `witnessed-leaps` 9000917 | A timely capture is dated after its hold's expiry. | Probably a leap had taken the shard's date ahead of the time by which its leader judged. |
| `replicas` 9004330 | A hold of an hour is gone within 17 s. | By its trace, three machines of six were back from a power cut when all clocks and the store's stepped ahead. The first majority then trusted that date. Promise 25 does not excuse it, since those three ran. |
| two of `upgrade` | Holds expire early. | Bug 446: all nodes restart in format 4, during a step that the store shares. |

On real processes, one `up_to` capture in [the record](../verification/the-last-check.md#the-record) was cut by overdue holds. That has no test.

**Test.** The three `known_bug_830_*` replay seven of the seeds.
