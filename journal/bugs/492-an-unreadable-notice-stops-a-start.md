# 492. After `leave` by root with a strict umask, the node cannot start

**Found by** independent testing of the fix of bug 304, which caused it. No release has it.

**How it showed.** Nodes ran as another user. Two got a notice with umask 027, restarted, and exited with "Permission denied". Their shard stopped.

**Cause.** A start read the notice, which belongs to whoever ran `leave`.

**Fix.** It goes by the file's length, which takes no right to the file.

**Cost.** None.

**What lost.** `leave` could set the mode. That was not built, since a notice of the older program would still stop a start.

**Tests.** `a_node_starts_with_a_notice_that_it_may_not_read`. The finder's script is `scripts/salvage/unreadable_notice_stops_the_node.py`.
