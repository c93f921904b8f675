# 821. One early answer made a node drop a stop that its uptime had measured

**Found by** independent testing of holds and dates, on real processes (`scripts/lease/store_again.py`). `158f405f` does not have it.

**How it showed.** One node's clock and the store's were 10 s behind, and all nodes restarted. The store's was set right, and then fell behind again. Entries were dated 10 s before their calls, though two clocks and three uptimes were right.

**Cause.** A node dropped the rest of its stop as soon as the earliest clock that it had heard agreed with the store's, before the other answers had come. Its count then matched the wrong clock, and the right ones looked like a step.

**Fix.** The rest is dropped only if a majority agrees with the store, or the check is over.

**Test.** `one_clock_that_the_store_shares_twice_*` failed without the fix. Its first draft failed with the fix too, since it took the payment of an old key for a wrong date. It now reads the date.

**Cost.** None was seen.

**What was tried.** We also tied the clocks if the store left a majority that it had borne out. No test needed that, so it was taken out before it was committed.

**What is left, by reading.** If the third node starts after the others' first checks, those still drop their stops. The test has four such cases, and none is misdated, but another order of checks may be. A pause of all nodes that is just as long as the shared error would also leave the counts at the wrong clock, as in bug 446.
