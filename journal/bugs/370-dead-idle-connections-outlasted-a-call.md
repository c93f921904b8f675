# 370. Dead idle connections outlasted a call

**Found by** independent testing of the packages, on real processes.

**How it showed.** After a balancer had failed over, three payments in a row ended unknown.

**Cause.** A break discarded only its own connection, and cost a round of backoff.

**Fix.** A request that loses its connection closes those that have been idle since it began.

**Test.** `one_dead_connection_discredits_the_idle_ones`, in each language.

**Cost.** Some sound connections are closed.

**What was tried.** To close every idle one was not built, since one slow statement would cost a busy client its connections.
