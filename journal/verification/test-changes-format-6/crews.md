# Changes to tests: crews

From format 6 on, a shard waits if a replica is recorded as out and a second fails before the first is taken back. It also serves without the archive while one is out. Most changes follow from those two.

| test | change | why it is as strict |
| --- | --- | --- |
| The simulator's operator, in `settle` | It rebuilds a group from its unharmed replicas, if status says that it waits for its crew, and a fault has taken a voter for good. | That is the promised way out. With every voter back, the group must still mend itself. |
| `is_whole`, and so `settle` and the single faults | A group is not whole while its leader misses a voter. | It is what `/readyz` asks. A crew that is never dropped now fails every seed. |
| `leave_beyond_the_log` | In format 6 the laggard loses its entries, and is not stopped. | A stopped one would be recorded as out. The laggard needs the same snapshot. Half of the seeds are in format 5, as they were. |
| `a_ruined_mark_is_superseded_...` | The two followers restart. | They have been told what the mark said, and would rightly go on. |
| `what_was_set_aside_is_deleted_...` | It runs for a second before it looks for the state that was set aside. | The payment no longer waits for the laggard's snapshot. |
| `lose_a_disk_beside_a_placeholder` | The operator rebuilds after 5 of its 30 seconds. | It is two outages in turn. |
| `shards_made_while_a_zone_is_out_outlast_the_loss_of_a_second` | It plays in both formats. In format 6 the operator rebuilds after the wipe. | The same. Format 5 is as it was. |
| `a_shard_made_while_a_zone_was_out_serves_without_another_...`, `nor_does_it_stop_a_bare_majority_...`, `leaving-voter-is-needed` | They play in format 5. | In format 6 each is two outages in turn. `crews.rs` has the first with the zone taken back in between. |
| `hung-new-leader` | The old leader is paused, and not killed. | A killed one is recorded as out by the winner whose disk hangs. The winner hangs at the same step, with the same limit. |
| `shard-was-overruled-while-the-survivor-was-down` | The archive is cut just before the survivor is killed, and not just after, and failed marks never land. | Otherwise it is recorded as out, and refused for that. The order takes no time. |
| The stories of `old_rosters.rs` in which the pair runs on without the archive | Its failed marks never land. | One that did would record the survivor as out, and the rebuild would rightly be refused. |
| `metrics_count_log_marks_...` | A follower is 400 ms late, and not killed. | A killed one takes one mark in all. The counts and the log line are as before. |
| `a_survivor_that_was_late_is_refused_...` | The reason may also be that it was recorded as out, and both others return. | One would not do, after two outages in turn. It is still refused, and the shard still has every payment. |
| `a_failed_sync_or_a_full_disk_...`, `nodes_that_do_not_share_the_archive_...` | They wait until a restarted node has been taken back, before they kill the next. | It is still half of the majority then. |

Two tests passed by the luck of their seed, and failed once a founder's extra reading had shifted the draws. Neither has a replica out when it goes wrong.

| test | change | why |
| --- | --- | --- |
| `flood-meets-a-merge` | It waits 40 s for the answers, and not 30. | Its disks allow about 650 payments a second, so 20,000 take about 30 s. It failed under 1 seed of 12 in format 5, whose code has not changed, and 1 of 12 in format 6. It is about the seal, and promises no time. |
| `assert_no_late_capture` | If the leader is in a tie, the clocks are set before the hold is read. | All three clocks had leapt by 30 s, and one node was left in a tie, in which the promises let it wait. The capture must still not be paid. |

`clones::a_roster_that_was_left_behind_*` restarted one node and killed another at once, which is two outages in turn. It hung in its setting up, in 3 runs of 6 on busy cores. It now waits for every replica between the two, and passed 20 of 20.
What it asserts is unchanged.
`upgrades::an_old_folder_is_left_untouched_*` failed in two whole runs, and has the same order of faults. With the same wait it passed 20 of 20. That cause is read from the test, and was not traced. Other tests may have the same race.

**A second reader** of those two waits, a model that did not write them, found them as strict. Each adds one bounded wait to the setting up, and no assertion or fault changes. The case that they now avoid is the stated price of crews, which `crews.rs` plays.
The wait asks only the leaders that answer, so it would not do for a test with several shards of which one has no leader.
