# 635. `changes` refuses a cursor from before the backup

**Found by** independent testing of the feed.

**How it showed.** A consumer had stopped in the middle of a window. After a restore it was told that it had read beyond the backup.

**Cause.** It searched its file for events from the rewind's time, which is no later than its own cursor.

**Fix.** It searches from each shard's cut, which costs nothing.

**The test** is `events_between_the_cursor_and_the_cut_need_no_rewind`. The script is `unreadable_output.py --backlog` in `scripts/salvage`.
