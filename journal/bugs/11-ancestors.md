# 11. A new file hides an ancestor's, and an edit of `ancestors` is ignored

**Found by** the review of `c61c1d0`.

**How it showed.** A restored archive took a file under a name that its ancestor had. Reads found the new file first, so a used key read as unused. By chance that needs 48 equal bits
on the day of the restore: about 3 restores in 10,000, with 64 shards. Separately, after the old archive was moved and `ancestors` edited, old keys got 503 until each node restarted.

**Causes.** Only the cluster's own store refused a name that was taken. And the list of ancestors was read once for each process.

**Fixes.** A write first asks each ancestor for that name, if any of them has files of that day, and the leader draws another name as it always did. The first node that needs those days
lists them, and leaves them in the object `inherited-days`, so clusters that were restored earlier are covered too. No clock decides which days they are. Asking about every file was
simpler, but would have stopped archiving, and in the end payments, whenever the old archive was away. The list of ancestors is no longer remembered.

**Tests.** `a_new_file_does_not_hide_an_ancestors_file_of_the_same_name` and `without_its_ancestor_an_archive_takes_files_of_other_days_only` in `crates/archive/tests/stores/disasters.rs`;
`old_history_is_read_after_its_archive_has_been_moved_and_ancestors_edited` in `crates/pennyrail/tests/processes/backups.rs`.

**Cost.** A restored cluster's first file, and every file of a day that an ancestor has too, waits until the ancestors can be read, and takes two more requests for each of them.
Each uncached read of an ancestor's file takes one more request. A restored archive has one more small object, which earlier releases ignore.

**What was tried to break it.** The change was read, and nothing was found. Only its own tests were run, and a load whose earlier keys were in an ancestor.
