# 2172. Pruning loses the cut that tells lost entries

**Found by** a review of the documents, which only warned of it.

**How it showed.** Once the restored backup was pruned, no query of the old archive could leave out the lost entries.

**Cause.** Only that backup had each account's last number.

**Fix.** `prune` stores those as `cuts/NAME` before it deletes the backup from which the live ledger descends, and `backups cut` reads that. Storing them in the restore would lengthen every outage, and do nothing for earlier restores.

**Tests.** `prune_keeps_the_backup_of_a_replacement_until_*`.

**Cost.** About 20 bytes for each account, and 32 of memory in that one run. `prune` in a replaced archive must be able to read the archives in between.
