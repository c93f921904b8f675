# The change feed's cursor

**The problem.** A notifier had to tail Parquet files: 5 s late at the median, with no rows for openings, freezes or expiries. A feed needs a cursor that works at any node and any age, for any prefix, through handoffs, and stays small at 1,000 shards.

## The options

Only the last was built. The others were ruled out by arithmetic, so their figures are estimates.

| a cursor is | why not |
| --- | --- |
| a position in each bucket | Positions already move with handoffs and lead into the archive. But there are 16,384 buckets, so a cursor for all keys has 16 to 50 KB, and rows in files have no position. |
| a log index for each shard, with a lineage of splits and merges | It takes about 10 bytes for each shard, and each record would need its index, in memory and in the archive. Every handoff would have to be remembered for ever. |
| a date alone | Dates fall when a leader with a slower clock takes over. If they may never fall, clocks that were once a year ahead date a year of entries. |
| a hybrid logical clock beside each record's date | After such clocks, shards' counters drift apart, and only readers could push them level. A forged cursor could then push them to the end. |
| **an era and a date** | A small step back is corrected, and a large one begins an era. One number stands for all shards, and is also the time up to which the feed is complete. |

## What it costs

- Events wait for the slowest leader's clock under the prefix. A stretch for each shard would avoid that, and would grow with the cluster.
- Each page costs an idle shard an entry, as a read of a balance does.
- An opening is a record, so it waits for the archive's budget as a transfer does.

## Choices within it

- **No new column.** Polars refuses a dataset whose files differ in schema, and a cluster in format 3 must write files that version 0.1.0 reads. So a file holds one era, which its links name, and a freeze keeps its version in `transfer`.
- **The era takes three bits** of a stored record's first number while it is 1. In the high bits of any number it would have added two bytes or more to each record.
- **Two rounds for a page**, first for the presents and then for the events. With one, the reader would fetch up to a page from each shard, and throw most of it away.
- **Eras spread by gossip.** Readers could have spread them, but then any consumer could use them all up.

## Measured

All runs shared a busy machine, with data in memory and a release build without LTO. The load is 15 s of `short-rush`'s peak mix on 12 nodes and 16 fixed shards, and the consumers use HTTP. Their lag counts from an event's `time`, so it includes the commit.

At half the rate, 75,000 transfers a second, with 11 cores for the nodes and 5 for the callers, in turns:

| | no consumer | four consumers |
| --- | --- | --- |
| commit p50, ms | 3.8, 4.1, 4.1 | 5.2, 5.0, 4.4 |
| commit p99, ms | 20.5, 21.5, 20.9 | 22.9, 23.6, 20.8 |
| feed p99, ms | | 30.4, 28.9, 25.0 |
| nodes' CPU, s | 111.7, 112.4, 112.9 | 117.7, 123.0, 124.3 |

So the median commit p99 rises by a tenth, and each of the 2.18 million events costs the nodes about 4 µs.

- **With no CPU to spare, the target of a quarter is missed.** At a quarter of the rate on 5 cores, four consumers took the commit p99 from 15, 20 and 31 ms to 32, 48 and 40.
  At the full rate on 11 cores, one pair gave 202 and 354 ms, and a feed p99 of 538, though the consumers kept up. Both were before pages gathered for 10 ms and plain entries were written without serde. Those two changes were not timed apart.
- **64 consumers**, at a twentieth of the rate on 6 cores, took the commit p99 from 13 to 20 ms, with a feed p99 of 36. That is one pair.
- **With no consumer**, any cost is within the noise. `bench` with batches of 200 took 10.8, 10.2 and 10.4 s of CPU for a million transfers before the feed, and 10.3, 9.9 and 11.8 after. The builds differ by other work too.
- **A replay** of 750,000 events from the beginning took `pennyrail changes` 3.8 s. Version 0.1.0 had written 300,000 of them.

## What went wrong

- A restored cluster sent every cursor that had not finished its first window back to the beginning, since era 0 may be filed differently there. That repeated events of era 1. Three of 200 seeds with restores found it.

## Rewinding a cursor from `now`

A cursor from `now` keeps its start. A rewind passes over what lies before that, as far as the records are known to be the old cluster's: up to the cut, or as far as the archive bears a salvage out.
An account with an event that only a minority's tail has is read from that event on. A date alone cannot show whose a record is, since the old clocks may have been ahead.
