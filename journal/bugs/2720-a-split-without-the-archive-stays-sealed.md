# 2720. A split stays sealed if a node fails while the archive is away (open)

**Found by** the last independent record, on real processes.

**How it shows.** Six nodes in three zones have scribes, and the archive is down. A split's leader is paused as it seals. The moving range then answers nothing until the node or the archive is back, which was 15 s in each of three trials.
With the archive up the wait is 0.36 s at most, and with no split 0.13.

**Cause.** A new group hires scribes only once it has a marker. Until then it has neither of the two stand-ins.

**No fix has been tried.** It could hire them while it is being copied, or no range could be sealed while the archive is away. The second would stop a busy shard from splitting in an outage.

**Test.** `scribes::known_bug_2720_*`.
