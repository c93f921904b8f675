# A rewind takes back only what it must

**The problem.** A salvage may give up a file of a healthy shard. A consumer may then hold the last copy of its events, so a rewind must not withdraw them (bug 557). It still did in three cases:
over 33 ranges, dates out of order, and a salvage in which every range was read beyond its cut. And a chain from `now` was given events from before its start in three (bug 636).

## Any number of ranges

| option | verdict |
| --- | --- |
| A longer cursor, of about 11,000 characters for 1,000 ranges | The guide promises 2,000 at most. |
| One 410 for each 33 ranges | Every consumer would have to rewind in a loop. |
| One time for all keys, and a filter for what was kept | Every page needs every shard's cut until it has caught up, and the cursor holds two sets of places. |
| **The cursor keeps the old places, and a reader asks for a few cuts at a time** | Chosen. The shards keep their cuts for ever, and ranges that are placed join as windows pass them. |

The price is that `complete_until` is null until every range is placed, and that a shard which is down delays the keys after it meanwhile.

## Dates out of order

After a step back, kept and lost events can have the same dates, so no rule of dates can part them. Events now show their era. A record has no room for one, so a window stays within one era, and its page names that.
The forms that go by dates stay, since events that were stored earlier have no era.

The first build stalled in the test of 1,000 shards that fail at random. The window of era 0 has no events in a new ledger, and a page counted as progress only if its lowest key moved. Any read now counts.

A window that was half read is still withdrawn from its start, for the one bucket that the reader was in.

## A chain from `now`

- The replay keeps each record's era, so a step back no longer puts a whole range in doubt.
- An event that only a minority's tail has puts only its own account in doubt, if the archive has later events of that range. Beyond the archive's last, all are in doubt, and one time stands for them. That bounds what the shard stores.
- What is left is that event itself. The survivors and the cursor are the same whether it was committed before the consumer began, or was overwritten and is first paid by the salvage. To leave it out would miss a payment in the second history.
  Its account's later events follow it, since an account's come with no gap.

The expected failure of 636 built a ledger in which nothing at all was known to be inherited, and so asked for that impossible part. `a_consumer_from_now_rewinds_no_further_than_its_start_in_any_number_of_ranges`,
`a_minoritys_tail_counts_as_the_old_ledgers_*` and `replayed_records_keep_their_eras_*` take its place.

[The second reading](../verification/test-changes-format-6/second-reading-of-crews-and-shipping.md) found that part possible with another cursor, so that test came back. [Bug 636](../bugs/636-a-rewind-passes-now.md#the-rest) has the fix.
