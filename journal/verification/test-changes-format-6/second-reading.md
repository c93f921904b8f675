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
