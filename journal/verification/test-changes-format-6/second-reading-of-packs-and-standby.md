# Second reading of the changed tests of the archive, pockets and the standby

By a model that wrote none of them, from the diffs of ac136e79, 8acccda3, f74c7f64 and 046d39c8, checkers included. Nothing was compiled, so none was run.

## archive.md

| test | as strict? |
| --- | --- |
| `known_bug_1351_*` (two), `known_bug_1156_*` | **As strict.** Only the names and the expected failures changed. |
| `known_bug_636_*` | **Stricter.** It runs a real salvage, twice, and demands exactly the 200 events after the start, where it had demanded none from before. |
| `a_minoritys_tail_counts_as_the_old_ledgers_*` | **One demand is reversed, and the table says so.** The old input, an unarchived payment with later records only in other buckets, now expects the opposite. The old demand is kept for a new input with a later record in the same bucket. That is right only because log marks drop an overwritten tail first, which this test does not show. The known issues name what is left. |
| `analyst.rs`, the balances | **Stricter.** The packs must give the same rows, and the loose file must be gone. Sorting the rows drops no check: the query's order was never promised. |
| `analyst.rs`, the dataset | **As strict, and wider.** The counts are still exact, 4 rows and 1 entry. It no longer reads a folder with no pack, but loose files are still among the four. |

## pockets.md

| test | as strict? |
| --- | --- |
| `known_bug_1452`, `1454`, `1455` | **Stricter.** Each compares the whole answer. The first two also compare every pocket, where they had checked a part of a string. The answers now come from the code under test, but the final pockets and holds are written out. |
| the simulator's `reinstating` | **Stricter.** It lists only what was told, and `SharesMisfit` counts as a failure, not as a wait. |
| `check::pockets`, `check::feed::pockets` | **Stricter.** They demand `excess`, and `drawn` wherever a named pocket was allowed. A refund's `credited` is still compared exactly. `check::pockets` takes a sale's `excess` on trust, and the feed's checker proves it. |
| `outside-check/judge` | **Stricter, but for one case.** If a refund's sale is unknown or was undone, any `credited` is taken, as before, and now also one of `main` alone. That form is now right. |
| the two that expect `main=N` | **As strict.** Exact strings, for the new answers. |
| `a_reinstated_payment_waits_*` | **As strict.** One exact refusal replaces another. |

The table leaves out three changes, and none weakens a check: `known_bug_1450` only loses its expected failure, `restored.rs` expects one more empty column, and the simulator's count of pocketed credits keeps its meaning by passing over `main` alone.

## standby.md

From the diff of the storm and of `processes/standby.rs` since 9ee01b8f.

| test | as strict? |
| --- | --- |
| `second_places_and_switch_overs_leave_one_ledger_and_lose_nothing` | **As strict on its invariants, and weaker on its floor.** The workload was changed after the test failed, though what failed was a count of coverage. The invariants, seeds and 16 commands stay, and the added switch-over is judged too. But it comes up to 40 s after the last command and counts towards the same floor of 100. So the floor no longer shows that as many switch-overs succeed among the racing commands: 89 do, and about 20 would now pass. Count the two apart, and try the planted bugs again. |
| `either_place_gives_leases_*` (not in the table) | **Stricter.** The restarted node must ship its log. |
| `a_standby_takes_no_place_*` (not in the table) | **As strict.** It expects exactly three warnings for two, since one is new. |
| the seeds of `disaster`, and the fence's first storm | Not read. |
