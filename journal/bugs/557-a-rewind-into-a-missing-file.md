# 557. After a salvage with a missing file, the feed's rewind stops at that file

**Found by** independent testing of the fix of bug 590. **It is open,** and has no test.

**How it showed.** A consumer had read the file's events. `changes` withdrew them, could not read them again, and got none of that healthy shard's later events.

**Cause.** `Rewind::find` goes back to the earliest cut under the prefix, for healthy ranges too.

**Left to try.** Rewind each range only to its own cut.
