# 602. Each `clear_cap` dialled anew

**Found by** independent testing of the fix of bug 371, on real processes: the script (`scripts/clients/many_clear_caps.py`).

**How it showed.** 1,500 calls at once used up 1,024 files.

**Cause.** Each call had a driver of its own.

**Fix.** All that are under way share one.

**Test.** `requests_that_an_older_node_cannot_read_share_their_connections`.

**Cost.** One that a node cannot read can delay another such call.

**What was tried.** Nothing else.
