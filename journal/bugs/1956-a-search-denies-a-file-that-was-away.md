# 1956 and 1957. A search denies a payment whose file was away

**Found by** independent testing on real processes, on `da12cf7d`. No release had it. It is a wrong answer, and breaks promise 39.

**How it shows.** Files of history are missing while the index is built: after an upgrade, after `index/` has been deleted, or in a restore from a replica that lags. Searches then say "there is none", even after the files are back. It showed in 8 staged runs of 8.

**Cause.** The indexer learnt of files from a listing, and from the rows of those that it could read. So it missed these:

| a file that is | cure |
| --- | --- |
| named only by a lost file's rows, or under a lost fork | When a lost file is back, the index is built again. Nothing says which of the files that it names have been indexed, so no cheaper way is sure. |
| named only by a fork | The indexer reads forks too. |
| named by a row, with a higher id than the pass had reached. Ids are random within a day | Any named file that the listing lacks is read. This hole was found by reading. |
| named only by a shard, and missed by a node | A search also tries the files that nodes have noted as missing. When one is back and the index lacks it, that is built again. |

The price is one more request for each search, and `unsearched` on every search while status names a lost file of that period.

**Open** for a file that only a shard names, and that no node has missed. A new leader looks for its eight newest, and a sample of the others. It takes a store that has lost a durable file, and an index that is built meanwhile. A restore does not have it, since its backup's links name every file.
A whole cure has every shard tell the indexer its links, which needs a new message. To read them from a backup would need no new format, but a cluster may take none.

**1957.** `backups lost` passed over a missing file in silence. It now fails after its list, and names each file that a later row names or a node has missed. A newest file that is missing still looks like the old cluster's last seconds. The first form of this fix failed in an archive that a restore had fenced, which the standby's test of bug 1789 caught.
The same test found that a standby tries a file that its primary lacks only once a minute, so a switch-over just after the file's return warns, and goes on without it. That is unchanged.

**Tests.** `files_that_only_a_lost_one_names_*`, `a_newest_file_that_a_node_has_missed_*`, `a_file_that_only_a_fork_names_*`, `the_list_fails_and_names_*`, and `known_bug_1956_*` for what is open.

## The rest

**Fixed** in format 7. Before it lists the files, the indexer asks every shard for those that its buckets link to, by `FindQuery::Files`. It does so as an ordinary caller, so the node has no new state. One that the listing lacks is read, or counts as lost until it is back.

| option | verdict |
| --- | --- |
| Keep a list of all files outside `index/` | It lacks the files of earlier versions, and is one more thing to lose. |
| Read the links from a backup or the shipped log | A cluster may have neither, and both lack the newest files. |
| Each shard tells the archive that it has checked its files | An idle shard would have to watch the index's state for ever. |

**Cost.** An index is built only while every shard answers. A search needs them all too, but a restored cluster's check of its history now waits as well.

**What is left.** An index that was built before `pennyrail upgrade` keeps any such hole until `index/` is deleted.

**Tests.** `a_file_that_is_away_while_the_index_is_built_is_reported_and_then_searched`, on real processes, was seen to fail without the fix. `known_bug_1956_*` is now `a_file_that_only_a_shard_names_is_reported`.
