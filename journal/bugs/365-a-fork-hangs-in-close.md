# 365. A fork hung in `Client.close`

**Found by** independent testing of the packages, on real processes.

**How it showed.** One fork in eleven never returned.

**Cause.** `close` took a lock that a thread of the parent had held at the fork.

**Fix.** That of bug 313. `close` touches only what its own process has made.

**Test.** `a_fork_closes_the_client_while_a_thread_of_its_parent_takes_a_connection`.

**Cost.** None.

**What was tried.** A fork at the moment when the lock is held.
