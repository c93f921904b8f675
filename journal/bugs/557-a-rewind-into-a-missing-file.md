# 557. After a salvage with a missing file, the feed's rewind stops at that file

**Found by** independent testing of the fix of bug 590.

**How it showed.** A consumer had read the file's events. `changes` withdrew them, could not read them again, and got none of that healthy shard's later events.

**Cause.** `Rewind::find` goes back to the earliest cut under the prefix, for healthy ranges too.

**Fix.** A rewind by range takes back only the keys that were read beyond their own cut. `changes` uses it for a file, and the 410 offers it beside the rewind to one time.

Independent testing of that found that a merge undid it, since a shard told only its earliest cut. It now tells each range's own, which `a_merged_shard_tells_each_halfs_own_cut` checks.

**Cost.** To take the withdrawn events out of earlier files after a salvage, an operator needs their accounts' keys.

**What is left.** A consumer that never read the file, or has dropped its events, cannot be given them. To pass over them would break the promise of every event, so it waits.
The rewind to one time stays, since events do not show their keys, and it is right whenever the archive is whole. A cursor has room for 33 ranges, and with more, or with none to spare, both rewinds are the same.

**The tests** are `a_rewind_by_range_reads_no_file_of_a_healthy_shard_again`, and `known_bug_557_*`, which is the same with the old rewind. The script is `undecided.py` in `scripts/salvage`.

## In format 6

**Fixed,** but for the destroyed events themselves. The feed gives 410 `events_lost` once, with a cursor that gives every other event: [the decision](../decisions/given-up-files.md). The tests are `a_consumer_is_told_of_a_given_up_file_*` and `the_feed_reports_the_events_that_a_salvage_has_given_up_*`.

**The rewind to one time is gone too,** since a second reader showed that it dropped events of which a copy existed. Events show their key. `since` and `cursor` are given only where one range does, so a program that knows only those stops after a salvage, and loses nothing.
What is left: with over 33 ranges, or dates out of order, every key goes back together. `known_bug_557_a_rewind_of_over_33_ranges_*` shows the first.

## The rest

**Fixed** by [exact rewinds](../decisions/exact-rewinds.md).
