# 374. A node that had not joined said that the cluster needed an upgrade

**Found by** independent testing of the feed.

**How it showed.** `follow` ended with a 409.

**Cause.** Such a node reports its oldest format, and callers believed it.

**Fix.** The callers no longer judge the format, since no cluster serves without the feed. The gate answers "try again" until the node has joined.

**Test.** It has none of its own. Both first cases no longer show the bug.

**Cost.** None.

**What was tried.** Nothing else. A new check of the format in a caller must not believe such a node's status.
