# The changes to tests that came with format 5

Another model, which wrote none of the changes, read [their record](test-changes.md#clients-waits-and-refusals) against the differences from `f7251486` to `e77f47bd`. It built and ran nothing. [A separate reading](test-changes.md#the-second-reading) covers some of the same changes.

**Most are as strict, but not all.** Most of the losses came with [the store's clock](../decisions/the-stores-clock.md): the ledger gave something up, and its tests were changed to agree.

## Less strict

| Test | What it no longer demands |
|---|---|
| `one_clock_that_steps_past_the_end_of_the_lease_*` | That one wrong clock stops nothing while the fence is away. A test that passed is now the expected failure of bug 342, as the price of bug 465's fix. The new test demands only that no lease grows, and that payments return with the fence, so it is no equal replacement. |
| `long-power-cut-with-clocks-reset` | That payments go on when no clock is right. The script was given a right clock at the store, so its fault is easier. A machine that holds its own store and has no clock battery used to pay, and now waits (bug 71). |
| The seeds of `leaps` | That the cluster recovers by itself. 6 of 150 failed, and the simulator gained an operator who sets the clocks. The ledger was not changed. Nothing judges whether the tie that it reports is justified. The 30 s to settle are the same. |
| The stories that call `leap_all` | That a hold is whole with no right clock anywhere. The store shares their steps, but not their leaps. The shared leap is an expected failure, [bug 464](../bugs/464-a-shared-leap-shortens-holds.md), which `158f405f` did not have. The record omits this. |
| `a_leader_asks_six_nodes_*` | That questions do not grow with the holds. Its limit for the same 30 holds rose from 24 to 180. The new limit of 12 for one batch is no bound for each second. |
| `slow_answers_move_no_date_off_a_right_clock` | That a hold is dated within 10 ms of its call. It is now 90 to 100 ms. As a test of dates it is as narrow, but every opening costs a round trip more (bug 260). |
| `a_drain_aborts_a_split` | That the split has aborted before the drain is confirmed. That answer may now stand anywhere. The abort, the refusal and the empty node are still demanded. |
| `every_call_reaches_the_ledger` | That a package reports `unknown_currency`, if the call took over 100 ms. It does not check that there was a retry, so a slow machine can hide a wrong answer. |
| `stores/marks.rs` and `unmounts.rs` | That marks of format 3 which were filed in the tree are read after any splits and merges, or through an unmount. One fixed case is left, and an upgrade still reads them. The plant and the simulator's check went rightly with the code that wrote them. |
| `known_bug_367_*`, `known_bug_414_*` and `known_bug_475_*` | That the bug shows. Each now passes either way, so it notices neither a fix nor a story that has stopped working. Only 414 is recorded as having passed by chance. No promise that is kept has lost a test. |

**Two outside scenes are unresolved.** `holds_through_leaps_of_callers_too` does not end, and `clocks_behind_by_less_than_the_outage` was not run. Neither was eased, and neither counts as passed.

## The judge of a salvage

**The judge was wrong, and its change is sound.** It knew no cap of a rebuilt payment, so it failed a right refusal in seed 347. It now drops no answer for that. It gives a rebuilt payment of that account the cap that its caller named, and judges everything again. A refusal that is still unexplained fails.

It is looser than it need be in three ways:

- It restores a cap only to explain a refusal. So a ledger that counted no rebuilt payment would pass the seeds, as it did before. Two tests, `a_cap_counts_a_rebuilt_payment_*`, demand that count.
- It does not check that the retry came before the refusal.
- It takes the cap from the key's first attempt that has one, though that attempt may have asked for something else.

The calls of `resume` ease no assertion, and the two former expected failures of bug 321 now demand more. The seeds resume before any new payment, so they do not judge the pause itself.

## As strict, with a remark

- **`dead-shard-refuses-only-its-own`** has new timing, which the rule allows only if the test was wrong. It was: its count hung on a race, and 160 is the limit itself. But [two seeds of 40 still pass that limit by one](../decisions/stand-ins.md), and the script's own seed does not show it.
- **`leaving-voter-is-needed`** needs the cut to reach its state, and its output is the same. It does not play that story with an archive.
- **`known_bug_43_*`** asks more of the ledger. But it expects a failure, so it no longer shows one at 4,000 times slower.
- **`an_overdue_hold_rejects_no_payment_*`** has another fault, and still demands that some payment has waited.
- **`tied_clocks`**, and the two tests that cut the store off, still reach their states. One restart alone is now played in the simulator, where it must cause no wait.
- **The long cursor.** The 400 was itself bug 490. The two new tests demand the right events, a short cursor after them, and room for another token. Only the long suite runs the second.
- **`a_call_that_was_given_up_in_the_queue_is_never_sent`** still fills its client, and has the same assertion.
- **The restores in `processes/backups.rs`** made declarations that were false. Their assertions stand, and the refusal has its own test.
- **`fixtures/crowd.rs`** takes its clients in a circle, for a new test that has only 100. Nothing changes for a crowd of 10,000.

As strict, with no remark: the store's share in the error of the other old stories, the counts with the read-back, the pretend nodes' 204, the port that `a_node_that_has_missed_a_change_*` waits for, and the severity of `out_of_memory`.

## Stricter

- `machine-restored-with-its-memory`, `restart_with_clocks_ahead`, and the former expected failures of bugs 54, 71, 260 to 262 and 442 to 444. With a store that shares the error, 443 is still one, as bug 446.
- The seeds' judge of dates, the `disaster` seeds with their holds open, and folders that are put back unsynced.
- `calls_for_a_shard_that_is_down_*`, and the pretend nodes' `StillLeads`.
- `scenes/rotations.py` has one more step, with the same kills and refusals as the others. No claim or limit changed.

## Not in the record

- `a_gate_looks_up_only_what_it_could_have_paid` had a gate release a hold above its largest amount. A new test demands that this is refused, and keeps the repeated release. That is stricter.
- `two_parts_drive_a_secured_cluster_and_are_judged_together` gives the nodes' secret, for an admin's token. Its assertions are the same.
