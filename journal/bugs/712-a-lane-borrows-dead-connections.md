# 712. A lane borrowed dead connections one after another

**Found by** independent testing of the fix of [bug 710](710-idle-reads-lock-out-payments.md), which caused it: the script (`scripts/clients/dead_idle.py`).

**How it showed.** After a burst of reads, a middlebox forgot their connections. The next payment took 30 s, in both packages.

**Cause.** A request that lost its connection closed only its own lane's idle ones, and then borrowed the next.

**Fix.** That lane takes no connection that has been idle since the request began.

**Test.** "a lane that has lost a connection borrows none that may be as dead", which failed before. Only the script checks Python.

**Cost.** The first attempt still loses its 2 s.

**What was tried,** on paper. To close every lane's idle connections would let stuck reads close the payments', as in bug 601.
