# Where marks lie in the archive

## The problem

[Marks](rollback.md) were empty objects in one folder. Each replaced the one before, and a new leader listed them all. That listing grew with the shards, and in a versioned bucket with the ledger's age,
until [it never ended in time](../bugs/148-a-slow-listing-ends-service.md). An idle shard also made three requests in every round, so most of a large cluster's requests were for shards that did nothing.

A leader needs more than its own last mark. An old copy of a shard must see the marks of the halves that it was later split into, and of the shard that it was merged into.

## The options

| option | verdict |
| --- | --- |
| One object for each prefix, overwritten. | A deposed leader's late write would lower it, so each write needs `If-Match`, which no store has had to support. Versions pile up: on MinIO a write took 5 ms at first, and 10 ms after 5,000, which is 14 hours. |
| A folder for each day, with deletions. | A reader must find the last day that has its mark, and clocks may be wrong. On paper only. |
| Each mark under every wider prefix too. | As many writes for each file as the shard is deep. On paper only. |
| A shard's first mark filed where its predecessor's were, so that a reader lists one place. | A mark that is committed and never stored breaks the chain, unless the log also records that it was stored. On paper only. |
| **A series for each prefix, newest first, never deleted. A shard's first mark is also filed below each wider prefix.** | Built. |

For idle shards:

| option | verdict |
| --- | --- |
| Mark ever more rarely, or only after a change. | Old copies of an idle shard would serve beside outdated ones again, which is [bug 5](../bugs/05-the-latest-folders-are-set-aside.md). |
| One node gathers all idle marks. | Its work grows with the cluster. |
| **Each node writes one sheet for the idle shards that it leads. Each one's first idle mark names the sheet.** | Built. At first (2d4a614f) a sheet was one object that its only writer replaced, and [a late duplicate could lower it](../bugs/156-stored-marks-are-hidden.md). Each write is now an object of its own, newest first, and a sheet takes 255. |

## Numbers

One listing on MinIO with versioning on, over loopback, as the median of five:

| marks so far | one folder, with deletions | a series |
| --- | --- | --- |
| 100 | 5 ms | 4 ms |
| 3,000 | 51 ms | 4 ms |
| 20,000 | 327 ms | 3 ms |

Requests of one node with two busy shards, counted at the store:

| | 4 shards, `7ef9068b` | 4 shards | 64 shards, `7ef9068b` | 64 shards |
| --- | --- | --- | --- | --- |
| all requests in ten rounds | 167 | 107 | 1,966 | 117 |
| of those, deletions | 40 | 0 | 640 | 0 |
| to read one shard's marks | 2 | 5, or 7 if idle | 2 | 9, or 11 if idle |
| of those, one after another | 2 | 1, or 3 | 2 | 1, or 3 |

Those were counted with a sheet that was replaced. The figures for an idle shard's read have since had the sheet's listing added.

## What it costs

- A read is the shard's depth plus three requests, and two more if it is idle: 17 among 4,096 shards. That grows with the logarithm of the shards, and so misses the aim of a constant. Each gives 24 names at most.
- After a merge the halves' series are read too, until the merged shard has a mark. So it marks the last round again, if there has been one.
- One empty object stays for each file, and one for each idle shard in 255 rounds. One small object stays for each round and each node that leads an idle shard.
- Each new leader, and each shard about once an hour, makes as many extra writes as the shard is deep.
- In format 3 a mark is written both ways, since a node of `7ef9068b` may lead next, and the old listing is made too. It is waited for, however slow. It is last made before the keys' first mark in format 4.
- A directory bucket lists in no order, so there a whole series is read.

## Checks

`the_marks_that_are_read_say_as_much_of_each_key_as_all_that_were_stored` compares every read with all the marks ever stored, through random splits, merges, changes of leader and an upgrade.
On real processes, a node went back and forth between `7ef9068b` and this build, and was then upgraded. Its old folders were refused at each stage, by either program.
