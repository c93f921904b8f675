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

