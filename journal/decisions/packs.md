# Packs

**Decision.** After a week, a day's files are joined byte for byte into packs of up to 2,048 files or 64 MiB, by ranges of their ids. A pack is itself a Parquet file. Superseded marks are deleted each hour.

## The problem

Each shard left a file and a mark every ten seconds, for ever: 17,280 objects a day, or 17 million for 1,000 shards. Every listing, copy and move of the archive pays for each, and so does a folder's file system.

## The options

Only the chosen one was built.

| option | verdict |
| --- | --- |
| Rewrite a day's rows into large, sorted files | The best for analysts. But accounts, forks, backups and cursors all name files, and those of ancestors cannot be changed. |
| A plain container outside `history/` | Queries of the folder would silently lose old rows. |
| A pack for each shard and day, with a directory of the day's files | Ids are random, so the directory has an entry for every file: 8.6 million a day for 1,000 shards. It is also one more object whose loss hides history. |
| **A pack for each range of ids, which its name gives** | Chosen. A listing of the day's packs is the directory, and each pack has its own table. A leader takes the ids that lie under its prefix, so the work is shared with no coordinator. |
| Merge packs again, by month | Packs would have to be deleted, which ends the simple argument below, and days would no longer be folders. |

## Why it is safe

A pack is never changed or deleted. A loose file is deleted only once every pack that has it has been listed, read back, and found to match the checksum in its name. A reader looks for the loose file first, and lists the packs afterwards.
Two packers can at worst store a file twice, which readers already bear. The week and the day of grace are only for other programs, and for copies of the archive.

A file keeps its bytes, so its checksums and its name in its own index still guard every read. A damaged file is not packed. A loose file wins over a packed one, so one can still be put back. The table is stored twice, since it leads to 2,048 files.

Marks are deleted only behind the 32 newest of their series, which fill a listing's first page. A full sheet keeps 2 of its 255 writes.

## What it costs

- Each byte is read twice more and written once more, by a packer that rests half of the time. Its effect on payments was not measured.
- A pack also has its files' footers, so small files take more room. They are stored twice for a day.
- A packed file's first read also misses the loose one, and fetches a table of up to 40 KB beside that.
- A query that has listed a file just before its deletion fails. It is never given fewer rows.
- One lost object now loses up to 2,048 files, of all shards.
- A node that leads idle shards still leaves 68 writes of sheets a day. A shard that writes over 16 MiB to each file keeps them loose.
- A very busy day has thousands of packs, and a reader lists them all once, a thousand to a request.

## A year's archive

`examples/time_age.rs` lives one bucket through a file every ten seconds, and puts in a store only the files that will be read, packed if they are old. The store has a median of 25 ms and a p99 of 150.
It was one run of a test build on three crowded cores, with 21 queries of each kind from a reader that began with nothing cached. Each cell is the median, the worst, and the requests.

| | a day, 8,640 files | a year, 3,153,600 files | ratio |
| --- | --- | --- | --- |
| a key of any age | 0.44 s, 0.81 s, 11 | 1.33 s, 1.80 s, 31 | **3.0** |
| the newest 20 entries of a statement | 2.64 s, 3.30 s, 60 | 2.78 s, 3.69 s, 60 | 1.05 |
| 20 entries of any age | 4.09 s, 6.89 s, 235 | 6.61 s, 8.89 s, 436 | 1.6 |
| a restore's check, of 448 files | 6.7 s, 991 | 7.9 s, 1,002 | 1.2 |
| links in the bucket, which a backup copies | 23 | 30 | 1.3 |

**An old key misses the aim of twice.** Its catalogue is seven deep instead of four, and each day's first packed file takes a fourth request in a row. A wider fork would mend the first, but is stored in every file so far.

**Not measured:** real nodes on such an archive, and so a start, a failover and a whole backup or restore. By the code, a start and a failover read one page of each series of marks at any age, and a backup reads no history.
The packs here had few files, since this store's delay does not depend on a table's size.

## The bill

[The guide's figures](../../docs/guides/deploy.md#the-stores-bill) are arithmetic on recalled list prices. No real bill was seen.

| who | requests | dollars a month |
| --- | --- | --- |
| each node | a trial mark every 3 s: a write, a listing and two reads. Three reads of the fence a second | 12.6 |
| each busy shard | every 10 s, four writes, three listings and five reads: the mark, the file, its terms and their witness | 9.8 |
| each node that leads one | a segment of the log each second: a write and two reads | 15.3 |
| the cluster | a waybill each second, and the index | 25 |
