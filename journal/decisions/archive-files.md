# The archive's files

**The problem.** At most 100 bytes a transfer, for both of its entries, in Parquet that DuckDB can read. One account's
rows must cost a few ranged reads however big the file. And "there is no such row" decides whether an old id is applied,
so a damaged file must never read as a shorter one.

**Measured** by `a_transfer_takes_at_most_100_bytes`: 100,000 fares in which every account id is a random UUID and no
rider pays twice. About 70 of the bytes are ids, which nothing can compress.

| rows in a group | zstd level | bytes a transfer |
| --- | --- | --- |
| 4,096 | 1 | 104 |
| 8,192 | 1 | 101 |
| 16,384 | 1 | 98 |
| **8,192** | **3** | **98** |
| 16,384 | 3 | 95 |

A look-up reads and decodes one group, so we took the smallest that meets the aim. Byte-stream-split on the transfer id
saved 2.3 bytes, but DuckDB 2.0.1 cannot read it on 16-byte values.

Since then a column has gone, and groups are of 4,096 rows at 97 bytes, forks included ([old-keys.md](old-keys.md)). Level 2, with
only the ids compressed, then made that [98.6 and a third faster](../measurements/peers.md#a-second-round).

**No column of keys.** Rows are sorted by the hash of their account, and the footer lists each group's first and last.
A read is the object's size, its tail, the rest of the footer if that is long, and one span: four requests at most, and only the last
if the footer is cached.
We first asked for "the last 64 KiB" and spared the size, but `s3s-fs` fails that on a shorter object.

**Checksums.** Each group has one in the footer, and the footer has its own just before it. A test flips a bit in every
byte of a file, and cuts it short at every byte, and each is an error in the part that it hits.

**A folder that is not shared** is found by a mark. Only founding writes it, and a node looks for it before every
write. So a node with a folder of its own writes nothing, and its shards keep their records.

Since then the footer's lists have become an index of our own, with filters of each group's ids: see [cheap-look-ups.md](cheap-look-ups.md).

## After keys with wrong dates

If most clocks and the store's are ahead, keys with future dates get in, and raise their payers' floors for good. So a shard also keeps the spans of dates that it has forgotten, and takes a key outside them as new.
Those payers' fresh keys then need the archive only while their dates fall in such a span.
