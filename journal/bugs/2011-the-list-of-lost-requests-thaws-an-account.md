# 2011 and 1957. The list of lost requests ends too early

**Found by** independent testing of the standby, on `0765af22` (2011), and of searches (1957).

**How it showed.** After a promotion, the list from the primary's archive ended with an old `thaw`. Sent again, that undid a later freeze which the promoted ledger had. And if the newest file of history was missing, the list lacked its requests, and succeeded.

**Cause.** The list read only files of history. They end seconds before the shipped log, and none names the newest. Its rows had no versions.

**Fix.** It replays the shipped log to its last waybill, whole or not. It adds the records that those shards remember, and fails on any missing file that they name. Freezes, thaws and labels have a column `if_version`, so no old row undoes a later change.

**Tests.** `the_list_has_what_was_only_shipped_and_an_old_row_undoes_no_later_change` and `the_list_names_the_newest_file_too`.

**Cost.** The command takes a roll's time more, and the memory for the ledger twice.
