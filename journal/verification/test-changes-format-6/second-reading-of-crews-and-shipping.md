# A second reading of the tests that changed with crews and shipping

A model that wrote none of the code read the changes from `8e248d09` to `b7d691f9`. Every verdict is model-labelled. *Ran* means that it ran the test, and *read* that it only read the change.

## Changed tests

| test | verdict | what was done |
| --- | --- | --- |
| The seal at a factor of 1,000, with shipping off | **Changed to pass.** With the default settings it fails (ran). | The old test is back as `known_bug_1320_*`. The two that replaced it stay. |
| `flood-meets-a-merge`, 30 s to 40 | **Changed to pass,** though no promise names that time. | It waits 30 s again. Its own seed now passes so, as do 29 of 30 (ran). Seed 21 has answered 19,990 of 20,000 by then, so a change of timing may fail it again. |
| The search of `leaps.rs` | **Narrowed to pass.** As first written, seeds 253 and 957 of 1,000 fail, and 957 in format 5 (ran). | Those are `known_bug_1104_*`. |
| `known_bug_636_*`, replaced | **Removed while it still failed** (ran). Its successors test what was fixed, and are sound. | It is back, unchanged. |
| Three tests pinned to format 5 | Less is asked of format 6, and rightly: each is two outages in turn, a price that was accepted beforehand and is in the promises. | In format 6, `leaving-voter-is-needed` first differs in that the payment goes unanswered, and breaks no invariant (ran, 4 seeds). The other two were read. |
| `a_node_that_is_stopped_is_recorded_as_out_*`, 5 ms to 7 | Looser by 2 ms, which no promise names. Stricter in what it is for, since no payment that needs the archive can pass (read). | Kept. |
| `observe_victory` | Stricter. It exempted a whole rebuilt group, and now only its old voters. Two winners that take office still fail (read). | Kept. |
| `a_disk_that_has_lost_its_last_sync_*`, with shipping off | As strict, but the default had no test left. | A new test has shipping on, and passes. |
| The log that is kept for a dead node, 3 s later | Looser by those 3 s. The bound under load is the same (read). | Kept. |
| `assert_no_late_capture` | **Changed to pass:** in a tie it set the clocks before it read the hold, whatever had made the tie. The promises do allow that wait. | It is as it was, and passes (ran). A change of timing may bring the tie back. |
| The operator who rebuilds after a crew, in `settle`, `zones.rs` and `repairs.rs` | Looser by the same accepted price. It acts only if a voter is gone for good (read). | Kept. |
| `hung-new-leader`, `leave_beyond_the_log`, the ruined mark, the state that is set aside | The faults differ, so as to reach the same state in format 6. The assertions are the same (read). | Kept. |
| `is_whole`, the tests of 1020, the folder from another history | Stricter (read). | Kept. |
| `known_bug_420_*`, made ordinary | It tests a cluster that was upgraded before its loss. One with no `origin-links` and no backup has nothing to make them from (read). | Kept. |
| `a_transfer_takes_at_most_100_bytes`, to 103 | A weaker limit, as its note says. It is the price of a feature, and no fault test. | Left. |
| `damage_anywhere_is_an_error_*` | As strict. Every byte must still fail a read, and a third read uses the new bytes (read). | Kept. |
| `a_gate_holds_no_more_than_its_largest_amount_*` | Stricter. The old check is made with another token, and neither refusal may tell the balance (read). | Kept. |
| The fuzzer's `hooks.py` | Each new excuse names one rule of a new field. The one for a batch is a little wide: a refused transfer with too many pockets or caps excuses any other bad one beside it (read). | Kept. |
| `check`'s holds, rules and feed, for pockets | As strict for a history without the new terms (read). A fare under one cap that wrongly owes nothing passes there, and only the outside check judges it. | Kept. |
| The outside check's count of a rebuilt debit under its caps | The judge was wrong. It allows both states only while the retry is open, and demands the count afterwards (read). | Kept. |

Not read, beyond their notes: the pockets' changes to `check`'s attempts, to `least_reachable` and to the simulator's salvage, the stories of `old_rosters.rs`, the planted bugs, and the tests on real processes other than those of `salvage.rs` and the gate.
`known_bug_178_*` became a test that allows a second. That rests on case 5 of the fault model, which was not read again here.

`fence.md` had been overwritten, with the record of an earlier second reading. Both texts are now in it.

## Three arguments that no design can do better

**Every node's program is down during a leap: refuted.** The two histories differ as soon as the store answers, and promise 30 covers a store that answers. To wait for that look fails in none of the 1,000 seeds, by the bug's own table.
It costs one look's timeout after a restart of all nodes beside a store that hangs. A pause of all nodes already pays that. No promise gives a time for such a restart: promise 16 names none, and promise 10 waits for the fence.
This is the closest of the three, since the conditions say that no other key waits for the archive, and list no such wait for the fence.
The wait was not built, because `right_clocks_do_not_wait_for_a_store_that_hangs_when_all_nodes_restart` allows 3 s. One of those two tests has to give way. Bug 1104 is open again.

**An event that only a minority's disk has: refuted.** The survivors and the cursor are the same only because the cursor holds times.
A request with `now` already needs every shard. It could learn each one's committed term and index, and keep them in the cursor, or in an object that the cursor names. The event is then under that position in one history, and not in the other.
Or it could wait until all that is committed has been archived or shipped. Both are only slow, and no promise gives `now` a time. The guide promises no event from before the first request. Bug 636 is open again.

**A hold that no look has followed: it stands only while the store is away.** To wait then would break promise 16.
Among over seven nodes the store answers, and smaller clusters show the design: none of their holds is late (ran). It only costs reads. A backup could wait for a look too.
A late hold makes calls wait, and gives no wrong answer, so this part is bug 1321, among the waits.

## Two remainders

**Bug 1156 is a loss.** Promise 34 gives every event outside the file that was given up. These events are intact, and never come, and their keys stay undecided however long a caller waits.
That is the symptom for which it was in the first table, in fewer clusters. It is back there, with `known_bug_1156_*`.

**A replica that has only a later order, token or cleared cap is rightly a limit.** It takes most of a shard going back in time, which is case 1, so that fault has lost the change before any replica is erased.
What is missing is the alarm, which no promise gives unless the archive is newer. A confirmed revocation is also at the fence. The alarm could be built, and bug 17 was once in the first table for want of the like, so this is a matter of judgement.
