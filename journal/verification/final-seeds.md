# Fresh seeds on the final code of format 4

The aim was 100,000 fresh seeds, with the sleepers, on the final commit. **It was not met on one commit.** 47,000 ran on `9edee44e`, and none failed.
55,400 ran on `7dc9c11f`, which lacks only the fix of bug 264, and **five failed**: four waits for an overdue hold, and one wrong date. That fix touches none of their causes.
No seed lost or doubled money. No judge or limit was changed, so the simulator still fails such seeds.

Each range was run in blocks, as `sim seeds RANGE --faults KIND`.

## On `9edee44e`

| faults | ranges | seeds | failed |
| --- | --- | --- | --- |
| `passing` | 1110000000..1110011000, 1110500000..1110507000, 1110700000..1110701000 | 19,000 | 0 |
| `sleepers` | 1120000000..1120011000, 1120500000..1120507000, 1120700000..1120701000 | 19,000 | 0 |
| `replicas` | 1130000000..1130003000 | 3,000 | 0 |
| `zones` | 1140000000..1140003000 | 3,000 | 0 |
| `notices` | 1150000000..1150003000 | 3,000 | 0 |

That is 47,000 seeds, with 602,458 finished handoffs, 25,056,646 calls and 1,889,450 faults.

## On `7dc9c11f`

| faults | ranges | seeds | failed |
| --- | --- | --- | --- |
| `passing` | 1010000000..1010022000 | 22,000 | 3 |
| `sleepers` | 1020000000..1020022000 | 22,000 | 0 |
| `single` | 1030000000..1030000600 | 600 | 1 |
| `lasting` | 1030100000..1030100600 | 600 | 0 |
| `volumes` | 1030200000..1030200600 | 600 | 0 |
| `slow` | 1030300000..1030300600 | 600 | 0 |
| `disaster` | 1030400000..1030400600 | 600 | 0 |
| `fence` | 1030500000..1030500600 | 600 | 1 |
| `salvage` | 1030600000..1030600600 | 600 | 0 |
| `misdated-salvage` | 1030700000..1030700600 | 600 | 0 |
| `upgrade` | 1030800000..1030800600 | 600 | 0 |
| `trust` | 1030900000..1030900600 | 600 | 0 |
| `clones` | 1031000000..1031000600 | 600 | 0 |
| `clocks` | 1031100000..1031100600 | 600 | 0 |
| `broken-logs` | 1031200000..1031200600 | 600 | 0 |
| `orders` | 1031300000..1031300600 | 600 | 0 |
| `zones` | 1031400000..1031400600 | 600 | 0 |
| `notices` | 1031500000..1031500600 | 600 | 0 |
| `replicas` | 1031600000..1031600600 | 600 | 0 |
| `leaps` | 1031700000..1031700600 | 600 | 0 |
| `reboots` | 1031800000..1031800600 | 600 | 0 |

That is 55,400 seeds, with 784,486 finished handoffs, 31,478,387 calls and 2,069,115 faults.

| seed | what failed | cause |
| --- | --- | --- |
| `passing` 1010002397 | A rejection was dated 48 s ahead. | Three nodes of five were down, and both clocks in reach were wrong, by +48 s and -31 s. The slow one was refuted, so the fast one won. The judge counts two of five as a minority. The fault model had excused only clocks that are wrong *alike*, and **was widened** after this seed. |
| `passing` 1010006810 | A capture got no answer in 30 s. | Every clock was five days behind when its hold was opened, for the second time, and was then set right. This is the price of [bug 263](../bugs/263-a-late-capture-after-clocks-go-back.md)'s fix, before which the seed passes. |
| `passing` 1010016752 | A payment took 2.04 s, and was owed 2 s. | [Bug 260](../bugs/260-a-new-hold-outlasts-an-outage.md): its payer had opened a hold 60 ms before a power cut. |
| `single` 1030000452 | A ninth hold took 1.81 s, and was owed 1 s. | Bug 260, with eight holds. |
| `fence` 1030500546 | A payment got no answer in 30 s. | [Bug 261](../bugs/261-a-new-hold-is-overdue-after-a-restore.md): it needed the money of a restored hold that had its timer. |

For the four waits, a print at the refusal showed that the call was waiting for an overdue hold. It showed bug 261 for `disaster` 52725 too, which is in none of these ranges.

## Before those

| commit | seeds | what failed |
| --- | --- | --- |
| `56b13ebd` | 26,400: 1,200 or 1,400 of each kind, from 800000000 | `upgrade` 800000496: **bug 263, a wrong answer**, since fixed. `fence` 800000495: bug 261. `broken-logs` 800000580 and 800000798. |
| `11976652` | 13,800 of all kinds, between 810000000 and 831800200 | `broken-logs` 831200112 |
| `60643ae6` | 9,200 of eight kinds, between 910000000 and 930500200 | none |

The last two runs were each stopped within a block, which is not counted and had shown no failure.

**The three `broken-logs` seeds were the simulator's fault.** Each said that a harmed replica was taken on trust. A power cut had torn a write, so that one record was missing and the next was whole, and the bit was flipped in that leftover.
The log had kept every synced record, and rightly ended cleanly. `harm_last_sync` now passes over such leftovers, and damages the last sync before them.

**What the seeds missed.** Bug 264 was found on real processes, after 2,000 seeds of `replicas` had passed on code that had it.
