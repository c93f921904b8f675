# The outside check, tried on `9d20bb0e`

This was its first meeting with format 7, and was meant to find the check's own faults. The verdicts are model-labelled.
It shared five cores with compilers, at a load average of 100 to 230, so **a missed limit of time says nothing here.** No payment was lost or paid twice in a record that was judged.

| what | result |
| --- | --- |
| `power_cut_without_archive`, `old_copy_and_an_absent_node` | Broken as before, by bugs 52 and 834. |
| `restores_of_restores`, `volumes_mounted_late`, `replacement_beside_a_cut_off_cluster`, `pockets_salvaged_from_a_lagging_replica` | The judges did not know of versions that leap, short pages, or the caps of rebuilt debits. The same records hold with [the mended judges](test-changes.md#with-the-stricter-judges). |
| `pockets_through_handoffs`, `reboots_on_damaged_disks` | Each met two outages in turn. They were mended, and not played again. |
| `zone_killed_in_a_split`, `notices_in_a_merge`, `three_replicas_to_five_and_back`, `tied_clocks` | Broken by waits, and not played again. |
| `rolled_back_unevenly`, `pauses_under_holds`, the seven of `costs`, both `dead_shards_*`, `lagging_merge` | No verdict. They need two or three cores. |
| the other scenes | Held, 25 or so only at a second try on less crowded cores. |
| the run `upgrade`, and `backups` without its wrong clocks at a rate of 50 | Broken by waits only. |
| the run `round`, at a rate of 50 | Broken by waits, and one shard needed `trust` after a power cut with an old disk. That looks like bug 834, and was not traced. |
| the other runs | No verdict. |

Three scenes on one core is too many: the heavy ones then time out, connect again, and never end.
