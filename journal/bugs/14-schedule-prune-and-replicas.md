# 14. The schedule stops, `prune` deletes the latest backup, and a restore drops replicas

**Found by** the review of `c61c1d0`.

## One crash stops the schedule

A kill during a backup's first part left a folder with no object. The search for the newest backup failed on it, and the schedule only asked again, for ever.

The search now passes over such a folder. The deeper cause was that any lasting failure of the search stopped the schedule, and a long row of incomplete backups on a slow store would
outlast its timeout too. So if the search fails while the archive passes its check, the schedule goes by the newest backup that the node knows of. At worst it takes one too many.

Tests: `the_schedule_goes_on_after_a_backup_that_left_only_its_folder`, and `the_schedule_goes_on_though_the_search_for_the_newest_backup_fails`.

## `prune` deletes the latest

It went by names, which come from the cluster's clocks. With those behind, the latest backup had the earliest name.

Each backup draws a greater cut than all before it, so `list` and `prune` now go by cuts. The store's dates alone would not do, since a copy of an archive is dated when it was copied.
Nor would cuts alone, if a cluster has gone on from old folders. So a backup is deleted only if enough others are later by both. In a copy of an archive, `prune` may keep more than it was asked to.

Tests: `a_backup_named_by_a_clock_that_is_behind_is_not_pruned_for_an_earlier_one`, and `list_ends_with_the_latest_backup_and_prune_keeps_it_in_a_copy_of_the_archive`.

## A restore turns 5 replicas into 3

`init --replicas` had a default of 3, which replaced the manifest's number. The default of a restore is now the manifest's, and it prints the number.

Test: `a_restore_keeps_the_number_of_replicas_unless_it_is_given_another`.

All the tests are in `crates/pennyrail/tests/processes/backups.rs`. No format has changed, and nothing is slower but `prune`, which lists each backup once more.

**What was tried to break it.** `up --restore` still made 3 replicas at most. It now makes as many as the backup has, and starts that many nodes unless it is given `--nodes`.
The test is `a_rehearsal_on_one_machine_has_as_many_replicas_as_the_backup`, which fails without that. The schedule and `prune` were read, and nothing was found.
