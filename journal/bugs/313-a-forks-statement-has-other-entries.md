# 313. After a fork, a Python statement had another account's entries

**Found by** independent testing of the packages, on real processes.

**How it showed.** A child went on with its parent's iterator, and the two read each other's pages.

**Cause.** The process's id was checked only when an iterator began.

**Fix.** Every request reaches the transport through `PerProcess`. Each process has its own TLS context too.

**Test.** `an_iterator_goes_on_over_a_connection_of_the_forks_own`.

**Cost.** A fork keeps its parent's descriptors open, unused.

**What was tried.** Both `entries` and `follow`.
