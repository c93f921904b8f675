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

## What was measured

The backup had 40,200,065 accounts on 4 shards, in 877 MiB, with its history already archived. Twelve nodes with TLS and three replicas shared 8 cores, and their folders were in memory.
The time runs from the start of `init` until an audit has added up. The builds took turns.

| build | seconds | of which `init` | nodes in use | the largest node's peak, MiB |
| --- | --- | --- | --- | --- |
| before | 40.1, 38.4, 38.2 | 2.9, 2.8, 2.9 | 3 | 1,462 |
| after, in three zones | 7.8, 6.5, 7.0 | 2.5, 1.3, 1.5 | 12 | 443 |

Each node used about 2 s of CPU, so 8 cores allow about 3 s after `init`.
A backup of the same accounts in 3.3 GiB, taken while they still had recent history, took 10.3 and 9.2 s on eight nodes with two replicas, with `--skip-history-check`.
The run of 149 s had a real disk, which has not been measured again. Nor has S3.

## What the tests found

- With `--nodes`, a node that was destroyed before it joined held the restore for ever (seeds 15 and 41 of `--faults disaster`). The wait now ends after a pause.
- A group of one or two voters cannot vouch for itself after a reboot, and waits for `pennyrail trust`. That rule is older, and stays. The time in which it applies has shrunk from most of the restore to about a second.
