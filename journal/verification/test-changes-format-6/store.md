# Changes to tests: the store and the drills

| test | change | why it is as strict |
| --- | --- | --- |
| The drills of `.ci/run`, and of `crates/pennyrail/tests/drills/main.rs` | They pass `--store folder`. | That was their archive before the default changed. Scenarios and limits are untouched. Runs beside the slow store are added, in `slow_store.rs`. |
| The eight runs, and the upgrade, of `outside-check/whole.py` | They pass `--store folder`. A ninth has the slow store. | The same. |
| The three S3 scenes of `outside-check/` | Every request also has a real store's delay, and a few more are throttled or never answered. | It only adds faults, drawn apart from the scene's seed. |
| `lose_archive`, `flood_without_archive`, `spend_archive_budget` | They call `set_archive_away`. | For a folder that is the same `chmod`. |
| The simulator's archive | It takes a log mark though it is fenced. | The real one now does. The nodes get less help. |
| The search of reverts | It takes its range of seeds as an argument. Seeds from 2^32 have the slow store. | Its old seeds are as they were. |
| The archive's tests of log marks | They pass `Format::V5`. | That is the layout that they tested. |

The new family `slow-store` first had the other families' shapes, and seeds 57, 131 and 263 of 300 failed with "some records never reach the archive". All three had files of two rows, a limit that only the simulator has.
At six requests in turn for each file, a shard then archives about ten rows a second. The family now has files of at least 16 rows, and the same 30 s to archive everything.

The slow runs of drills are named `known_bug_505_*`. They require every promise but `progress` and `isolated`, every event and every expectation. They may miss those two, and need not, so they use `may_fail_with`.
