# 420. A restored cluster cannot be salvaged once a whole shard and its only backup are gone

**Found by** fixing bug 410, of which it is the rest.

**How it shows.** The salvage refuses, and changes nothing. Only another backup is left to restore, which loses the healthy shards' payments too.

**Cause.** The ancestor's files hold records from both sides of the backup's cut, and the cut was known only to the backup and the lost shard. `prune` in an ancestor does not know which backup a descendant needs.

**Fix.** `--without-backup` saves the healthy shards. The lost range starts from nothing with a window from 1970, its money goes to the loss account, and its keys are [undecided](../decisions/gaps-in-history.md), so none pays twice as in bug 410. It is not the default, because a backup that can be put back loses nothing.

**Second fix.** The argument below did not excuse `prune`, which deleted that backup by the guide's own daily advice. It now deletes nothing in a replaced cluster's archive until the replacement has an intact backup.
So this takes damage to the archive as well as the loss of every replica. It costs one more audit of a backup, and a rehearsal's backup is not kept. The test is `prune_keeps_the_backup_of_a_replacement_*`.

**What cannot be fixed** is that range's balances. Let a rider there pay a neighbour just before the backup's cut, and the old cluster end before it has archived that. Once the backup and all replicas are destroyed, nothing tells this history from one without the payment.
Noting the cut elsewhere would bring back the archived part, but that note would be one more partial backup. A restored cluster takes a whole one as soon as it serves.

**The test** is `a_restored_cluster_whose_backup_is_gone_is_salvaged_only_on_the_operators_word_and_pays_no_key_again`.
The script is `pruned_origin.py --without-backup` in `scripts/salvage`.
`known_bug_420_*` is the rest.

## In format 6

**Fixed.** The argument above covers only the seconds that were not archived. A restore now notes its backup's links, and `--without-backup` replays the ancestors' history from those: [the decision](../decisions/given-up-files.md). The test is `a_restored_cluster_keeps_a_shard_whose_replicas_and_backups_are_all_gone`.

## A restore by an earlier version

**Fixed.** Only `prune` made the missing note. Now each node of a restored cluster looks for it as it starts, so it is made when the first node is given this version, before `pennyrail upgrade`. The last release ignores it.

| option | verdict |
| --- | --- |
| The nodes make it | **Chosen.** They have the archive's credentials, and try until it is there. An object under `probes/` lets one try in each ten minutes. That node holds one shard of a backup at a time, outside its limit on memory. |
| `pennyrail upgrade` makes it | The command needs no archive today, so it could only warn without one. |
| A salvage finds the cut in the ancestor's files | Those lie on both sides of it, and only the backup's name is left. |

If the restored backup is gone, any of the cluster's own will do, since each bucket's inherited links come before its own. That also covers a backup that went before the upgrade.
What is left is a shard and every backup that are lost before any node of this version has read one.

**The tests** are `a_cluster_that_an_earlier_version_restored_*` and `origin_links_are_made_from_*`.
