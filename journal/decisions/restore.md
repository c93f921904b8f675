# A restore loads each shard on its own nodes

[How it works](../../docs/internals/backups.md#a-restore-founds-a-new-cluster).

Before, the first node held every shard, and sent two copies of each through its budget for copying. That took [149 s](backups.md#what-was-measured-and-what-was-not) for 40 million accounts, and left every shard on as few nodes as had the memory.

## The choices

| way | why not |
| --- | --- |
| Learners read the backup, and the founder stays every group's first voter. | The founder still needs the memory for the whole ledger. |
| The founder names other nodes, on which groups are born whole. | If such a node reboots or is lost, nothing shows whether its group has served, so its keys cannot be given to another. |
| Each replica reads the backup when it reaches a certain entry. | Applying and replaying must then wait for the archive. A backup that is pruned before the first checkpoint would lose a serving shard. |
| **Empty groups move first, and the copy goes through their logs.** | Chosen. Each node writes its share twice: to its log, and at its first checkpoint. |

The last needs no new rule of consensus, of creating replicas or of placement.

`init` still reads the whole backup, one shard on each core. That is the only way to know that it is sound *before* the old cluster is fenced, which cannot be undone.

## What the tests found

- With `--nodes`, a node that was destroyed before it joined held the restore for ever (seeds 15 and 41 of `--faults disaster`). The wait now ends after a pause.
- A group of one or two voters cannot vouch for itself after a reboot, and waits for `pennyrail trust`. That rule is older, and stays. The time in which it applies has shrunk from most of the restore to about a second.
