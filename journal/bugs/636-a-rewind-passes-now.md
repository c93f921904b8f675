# 636. A rewind takes a consumer from `now` back before its own start

**Found by** independent testing of the feed.

**How it showed.** A consumer began 25 s after 20 payments. Their shard lost every replica, so its cut was the backup before them. After its rewind the consumer got those payments, with the ids that they had always had.

**Cause.** A cursor does not keep where its chain began. The guide tells such a consumer to pass over the earlier events, which is no fix.

**What lost.** `3de7fe5b` kept the start in bytes at the cursor's end, which a released node drops, and the reader passed over all before it. That mended this bug's test.
But beyond the cut a date does not say which ledger made an event. With the old cluster's clocks an hour ahead, the consumer got 0 of the restored ledger's 200 new events. To miss events is worse than to get true ones unasked.

These lost by argument:

- Drop the start if the restored ledger has not reached it. A consumer that rewinds late would still miss events, as in that test.
- Pass over only what lies before each range's own cut. That is safe, but the payments above lie beyond it.
- Have the salvage store where its replay ends, and pass over no more. That needs a new stored value, and a new answer to carry it. It must also leave out a minority's tail, where an overwritten payment can have an earlier date than the retry that was confirmed.

- Begin an era at each restore, and pass over only earlier eras. `complete_until` would be null in all history from before any restore, a salvage takes a later era for a step of the clocks, and a reader cannot tell a restore's era from a step's.

**Fix.** The third. A cursor keeps its start, in bytes that an earlier version passes over. A salvage after its replay, and a restore after its load, move the present on by a millisecond and store it. A rewind goes no further back than the start or that time, whichever is earlier.

**What is left.** In four cases a rewind still gives true events from before the start, since to pass over them could lose one:

- A range was salvaged from a minority's tail with an event that the archive lacks. Events from that one's date on come again. At first any such tail counted from the range's cut, though the archive bore all of it out.
  The event itself must come: the survivors and the cursor are the same whether it was committed before the consumer began, or was overwritten and is first paid by the salvage. Later events that the archive has need not.
- The clocks stepped back after a range's copy. Its events from its cut on come again, since the replay keeps no eras.
- The places differ in over 33 ranges, which a cursor has no room for. Neighbours then share the earliest.
- The cursor was made or passed on by an earlier version, and so has no start.

**The tests** are `a_consumer_from_now_rewinds_no_further_than_its_start`, `a_rewind_gives_a_chain_from_now_nothing_from_before_its_start`, and `a_consumer_from_now_misses_no_payment_*`, which is unchanged. `a_minoritys_tail_counts_as_the_old_ledgers_*` has a tail that the archive bears out, and one that it does not.
`known_bug_636_*` shows the first case that is left.

## The rest

**Fixed** by [exact rewinds](../decisions/exact-rewinds.md).

**Open again,** for an event that only a minority's tail has. [The second reading](../verification/test-changes-format-6/second-reading-of-crews-and-shipping.md) refuted the argument for that, and `known_bug_636_*` is back, unchanged.

**Fixed,** with no change to the cursor. The two histories already differ in the log marks.
A consumer that began after the event's time saw the shard commit a later entry. So either the event was committed, or a later term overwrote it. The second needs a commit without the survivor, which leaves a mark, and since [1030](1030-an-overwritten-tail-displaces-an-answer.md) such a tail is not used at all. A tail that is used therefore counts as the old ledger's.

That argument found a hole in 1030's: the voters commit without a learner or a leaver, and leave no mark. Such a replica's tail is now dropped too.

The marks can be passed by a survivor that is an old copy, or by a shard that was overruled. Both are beyond the fault model, and can already displace an answer. An event there still counts as news if the archive has a later record of its bucket, lacks the event, and has lost no file.
Otherwise a consumer from `now` would miss it, where before this fix it would not have.

| option | verdict |
| --- | --- |
| `now` records each shard's committed term and index | It does not decide. If that term is later than the survivor's, the event's index is below it whether or not it was overwritten. |
| `now` waits for the archive | Exact, even past the marks. But `now` would take up to 10 s, and fail while the archive is away. |
| Doubt an event once the archive has any later record of its shard, as before | A full file covers only some buckets, so a busy shard's committed events would be in doubt. |

**The test** is `a_consumer_from_now_rewinds_no_further_than_its_start_after_a_minoritys_tail`. It now runs a real salvage.

## Beyond the fault model

**Open.** A salvage uses the tail of a survivor that is an old copy, or whose shard was overruled. That tail has an event which was overwritten, and the archive has no later record of its bucket. The salvage then makes the event, at its old date, and a consumer that began later is not given it.

No fix was built. To have `now` await the archive is exact, but every first request would then take up to 10 s, which is beyond the callers' timeouts, and would fail in an outage. To give every tail's event that the archive lacks brings this bug's first form back, inside the fault model.
A third way has neither price, and was not tried: a later page notes in the cursor that the archive has passed its start, and the salvage keeps a second time for such cursors. It needs a new answer, a new cursor and a new stored value.

**The test** is `known_bug_636_a_consumer_from_now_gets_an_overwritten_event_that_a_salvage_makes`.

**Two more designs,** which lost by argument:

- Give a tail's unproven events to a consumer that began after the tail's last entry. It needs only one more stored time. But a deposed leader may have gone on appending until after that start, so it still misses events. And a survivor that merely lagged would bring the first form back, inside the fault model.
- Keep each range's term in the cursor, and give the tail to a consumer that has seen a later term. That decides, since inside the fault model such a tail is never used. But a cursor has room for 33 ranges, which are not the shards, so beyond those it would need the lowest term or the highest, and either is wrong for some.

With today's cursor no fix is possible: the survivors, the archive and the cursor are the same whether the event was committed before the consumer began, or was overwritten. The shipped log tells them apart once the new leader has shipped anything, and the salvage already drops such a tail.

**An attempt that failed** is in `c002cc79`: every event of a tail that the archive lacks is in doubt. The known bug's consumer then got 6,004 events where it is owed 2, since those of the cut's own millisecond came too.
And `a_consumer_from_now_rewinds_no_further_than_its_start_after_a_minoritys_tail`, which is inside the fault model, got events from before its start.

**The third way fails like that.** In both of those tests the archive is empty, so it has passed neither consumer's start, and their cursors would have the same note.

**No cursor mends it whole.** Say that the archive is away, and each of 16,384 shards has a survivor with one event in its tail. Any subset of those was overwritten before a consumer began, and the rest were committed. The survivors and the archive are the same for every subset, and the consumer is owed just that subset.
So its cursor needs 16,384 bits, and 2,000 printable characters hold under 13,200. A cursor with terms would mend small clusters, and has not been built.

**A second reading** upheld that count, but only for a `now` that never waits. One with terms, which awaits the archive only if they do not fit, would be exact. So what is left is a price, and no proof.
