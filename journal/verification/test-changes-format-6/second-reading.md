# A second reading of the changed tests

A model that wrote none of them compared this folder with the diff from `7e23de0a` to `f8d9c9a7` of the tests, the simulator, the checker, the scenarios, `outside-check` and `.ci`. The verdicts are model-labelled, and nothing was run.
It read the changes to existing tests and judges. It did not read wholly new tests, unit tests inside other crates' sources, or the bodies of planted bugs.

**Seven changes are looser without good reason.** All others are as strict, or ask for the most that [is possible](../what-no-design-can-cover.md).

## Looser, with the mends

| | test or judge | what is wrong | mend |
| --- | --- | --- | --- |
| 1 | `may_have_closed`, in the simulator's `world/clients.rs` | In any restored or salvaged world, every refusal that says "closed" passes. That was not declared. Elsewhere a closing that was rejected excuses one. The old judge failed both. | Have the inheritance carry the accounts whose closing was sent, and test that set. Leave out rejected closings. |
| 2 | A consumer's time to catch up, in `crates/sim/src/feed.rs` | It counts all the run's records, though four consumers of seven read only a prefix. So it is also looser for consumers that need few pages. | Count only the records under the consumer's prefix. |
| 3 | `known_bug_557_*` | It was deleted as impossible. It asked that a consumer keep events which it had, and its neighbour does that by range. | Restore it, with `as_one_range`. |
| 4 | `known_bug_178_*` | Its successor asserts the early date, beside a store that answers. That is a choice of price. The short hold that is new in format 6 has no test. | Keep the successor, and restore the old test as an expected failure. Add one for the hold, unless that is fixed. |
| 5 | `payments_go_on_as_soon_as_that_look_ends` | The store's delay fell from 600 s to 10 s at most, which was not declared. Nothing now bounds a payment's wait beside a store that hangs. | Give the simulated look the server's timeout of 20 s. Assert payment within 21 s, after `pause_beside_a_store_that_hangs`. |
| 6 | `released_nodes_take_no_token_*` | Its stale nodes run while the revocation is in the archive. Any caller makes them list it, and the test then shows nothing. The other four tests of this change have their stale nodes down. | Pause them until the list is blocked. |
| 7 | The three tests of late revocations, in `stale_copies.rs` | They are right for a cluster of this build, which confirms nothing that a restore could miss. A cluster of `7e23de0a` does, and its replacement no longer waits for the old places. | Keep that wait after a backup from before format 6, and run the old bodies there. Otherwise keep one as an expected failure. |

## Each file

| file | verdict |
| --- | --- |
| `formats.md` | True. The stories of 614 and 617 still run under their odd seeds, now in format 5. |
| `fence.md` | True, but for 6 and 7. Each deleted test of the roll call ended in a wait or a refusal, and the wait is now unconditional. The short leases make the old clusters' task harder. The copy from an earlier version now needs an operator's step, which is declared. |
| `orders.md` | True. The second seed in `isolation` is looser for a good reason, but promise 8 must state it. A term may have two winners only after `allow_for_revert`, and never two that take office. |
| `rebuild.md` | True. The rule on winners is eased only for a group that has been led alone. K1's test may give the command, since that carries an operator's word. The tests of 5 assert both sides of the limit, though only for folders. |
| `salvage.md` | The judge is stricter: it edits no history, and with nothing rebuilt the checker decides as before. The old limit on consumers was wrong, since 3,000 pages at 40 ms fill it, and 50 ms a page leaves little slack. See 2 and 3. The tests of 419, 420, 421 and 556 ask the most that is possible. |
| `store.md` | True. Every old drill and run keeps its archive, seed and limits. The family `slow-store` changed its shapes after three seeds failed, but it is new, and files of two rows are a limit that only the simulator has. The tests of 505 cannot show that it is fixed, since they pass either way. |
| `surface.md` | True, but for 1. The tests of 590, 762, 636 and 337 are stricter, and 636's old body stays. |
| `time.md`, read before it was merged | True, but for 4 and 5. No ordinary test of `hold_clocks` has other limits, timing or seeds. Those of 55, 342, 446, 460 and 461 ask the most that is possible. 830's seeds take other courses in format 6, so their passing proves little by itself. |

## Other changes that were not declared

None is looser.

- `crates/sim/src/records.rs` accepts a refunded amount in a credit's breakdown, if it is the payment's. It does not demand one.
- The simulator's judge of the feed, and its commuters, have lost their exceptions for formats before 4.
- `Bench::start_founded_with` now starts its nodes with a drill's controls.
- Two tests in `leases.rs` no longer give `--destroyed`, and `rival_replacements` looks for `--without-fence` in the refusal.
- The tests of `backups.rs` no longer wait for a revocation to reach the archive, since its confirmation implies that.
- `ignored` in `.ci/run` skips `slow_store::`. Only the drills have such tests, and `fault_drills` runs them.
- Every test's name was compared with the last release's. Three unit tests are missing from these files: two were renamed and extended, and `an_earlier_client_takes_a_pause_for_a_crowd` went with the clients of format 4.

No planted bug was removed. Two of orders were being moved to the checks that both formats share, which leaves format 5's own two checks with none.

## The changes from `f8d9c9a7` to `231f40f8`

Another model, which wrote none of them, read these in the same way. Its verdicts are model-labelled, and nothing was run. Of the wholly new tests of real processes it read only some.

**The seven above are mended.** Of 4, the short hold is fixed and tested among seven nodes or fewer, and has no test among more. Of 5, only the first timeout of 20 s is simulated, and the server's later ones reach 160 s.

**Five more are looser without good reason.**

| | test or judge | what is wrong | mend |
| --- | --- | --- | --- |
| 8 | Events' `key`, in the outside check's `feed.py` and `rules.py` | Every field of an entry was judged, and this one is not. It may be missing in any run. If an id's first copy lacks it, two later copies with different keys both pass, though `salvage.md` says otherwise. | In `judge_page`, expect each `key` to be `key_of` its account. Let it be missing only in a run with an upgrade. |
| 9 | `answers_that_take_most_of_a_second_date_nothing_early` | `874f88de` deleted it, which was not declared. Its successor tests one node's arithmetic, and dates no entry. | Restore it in `hold_clocks/slow_answers.rs`, beside the unit test. |
| 10 | `audit::it_names_the_shards_that_it_cannot_reach` | It ends with the nodes' secret. So it no longer shows that a token is answered again once the nodes are back. | Put the token back in `up.token` before the last line. |
| 11 | `observe_victory` | The reason covers only voters that a rebuild has done without. But any two withheld winners of that group pass for the rest of the run, so a new voter that votes twice can go unseen. | Have `Victory` name its replica. Leave only those lost voters out of `winners`, and never the whole group. |
| 12 | `allow_lateness`, in the drills' `slow_store.rs` | It excuses a wait of any length, where bug 505 states 2.7 s. These runs are new, so no old one is weaker, but a stall of 30 s beside the default store passes them all. | Outside `may_fail_with`, assert a ceiling on `longest_wait_ms`: say 5,000 for the tests of 505. |

**The others stand.**

| change | verdict |
| --- | --- |
| Two seeds in `isolation` | Looser for a good reason, which the promises now state. The client with the nodes' secret keeps the old seed. Both now ask that seed for its status first, which only the token's client needs. |
| `file_rows` of `slow-store` | The workload was changed after three seeds failed. The reason is good: no server has files of two rows, and every other family keeps them. But nothing records that seeds 57, 131 and 263 do finish when given time, which would rule out a stall. |
| `may_fail_with` | It catches only its own message, after every other promise, event and expectation has been asserted. See 12. |
| The last section of `salvage.md` | True, but for 8. The old seeds draw as before until the second cluster. The family that failed to reinstate enough was made harsher. The new judge lets up to one listed request in eleven stay refused, and does not show that each needs a loan. |
| The test of a rebuilt capture | It tries again only if its set-up has missed. A failed assertion still fails it. |
| The last four rows of `formats.md` | True, but for 10. The draft's sample of format 5 is no longer opened by any test. |
| The last sections of `fence.md`, `orders.md` and `time.md` | True, but for 9. Format 5's own two checks of orders still have no planted bug. |

Two more changes were not declared, and have good reasons.

- Half of the seeds of `--faults reverts` now have no payments, which had hidden the loss of an order. Every seed of it takes another course, and twice as many are needed to test payments as much.
- `with_right_clocks_no_hold_waits_for_the_store` is an expected failure again, as bug 928. That is the price of mending 4.

## What was mended after that

Rows 9 and 10 were mended as advised. For row 8, each `key` is now compared with its account's, but it may still be missing in any run.
Rows 11 and 12 are open, and count under bug 396.
