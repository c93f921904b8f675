# 2370 and 2372 to 2378. Eight faults of rolls, restores and the standby

**Found by** independent testing of the operator's tools, on `b3e6f29b`.

| bug | how it showed, and its cause | fix | test |
| --- | --- | --- | --- |
| 2370 | Before `pennyrail upgrade`, 0.3.0 could not restore a roll of this version, which wrote its own newest format. | A roll has its waybill's format. | `a_roll_before_the_upgrade_has_the_format_*` |
| 2372 | A confirmed payment's retry was rejected for good. A salvage's backup held no keys back, though it replaced a later cluster than the salvaged one. | Only the salvaged cluster's replacement is exempt. | `a_salvages_backup_holds_keys_back_*` |
| 2373 | A lost freeze's row was refused. The guide rolled `--until` the time at which the promoted cut began, which gives the cut before it. | The promotion prints the roll that gives its own cut. | `a_promotion_names_the_roll_*` |
| 2374 | `switch` fenced the primary for machines whose program could not join. The standby only connected to them. | It asks each for its status, with its own secret, and compares the formats. | `no_switch_over_begins_while_a_machine_has_the_previous_program` |
| 2375 | `prune --keep 1` deleted the newest backup for an older roll. Idle shards do not log a round's cut, so a restart of all nodes made the numbers fall. | The node in charge goes on from the newest waybill's number. And a backup stands in for another only if its name is later too. | `cuts_numbers_go_on_rising_*`, `prune_keeps_the_newest_backup_though_*` |
| 2376 | A healthy primary's standby was not ready for a day. A node that had just started left a sign under `leases/serving` while the store's clock was ahead, and a healthy cluster never writes that name. | A node writes it again once its time has gone back. | `a_sign_from_a_clock_that_was_ahead_*` |
| 2377 | `promote --yes` lost 50 s of payments. Signs were dated by the store's clock, which had stepped back, and were compared with the log's dates. | They are dated as the log is. The standby also counts the waybills that it lacks, in case all clocks step back. | `the_standby_sees_its_gap_though_*` |
| 2378 | Every clock was set back an hour, and a promotion then claimed all requests until an hour ahead. A cut's beginning kept the old time, as entries' dates do. | It is no later than both the node's clock and the store's. | `waybills_are_dated_like_their_entries_though_clocks_are_behind` |

**What was left.** If every clock stepped back while the log did not reach the standby, a gap of under 16 waybills was hidden. [That is fixed](2600-a-step-back-hides-a-stopped-log.md).

**Cost.** If all clocks wrongly step back, a roll or a promotion names a time that is early by the step. A backup that a slow clock has named stands in for no earlier one.
