# 142. A backup was called sound without its history

**Found by** a review of `7ef9068b`, on real processes.

**How it showed.** A bucket is replicated in no fixed order. Its copy had a whole backup, and lacked one earlier file of history. `backups check` said "sound", the restore went through,
and the statements and old keys that needed the file were then never answered.

**Cause.** Both read only the backup's own folder.

**Fix.** `Archive::check_history` follows every bucket's catalogue, through its forks, in the archive and its ancestors, with the reader that searches use. `backups check` compares every part of every
file with its checksum. A restore reads each file's index, and refuses before it writes anything. `--skip-history-check` lets it go on, since a ledger with a hole in its history is better than none,
and an operator may not have the time for two requests a file.

| what lost, on paper | why |
| --- | --- |
| List the files in the manifest. | It grows with the ledger's age, and the backups that exist have no such list. |
| Compare the listings of the copy and its source. | The source is gone when it matters. |
| Have `prune` check history too. | Every run would read all of it. A later backup needs all that an earlier one does, and keeping the earlier would bring no file back. |

**Tests.** `crates/pennyrail/tests/processes/backup_history.rs` takes away and damages each file in turn, among them those that only a fork names. The planted bug is `history-check-skips-forks`.

**Cost.** A check and a restore take time in proportion to the history: three requests and two for each file, 16 files at a time. A file in an ancestor takes three times as many.
