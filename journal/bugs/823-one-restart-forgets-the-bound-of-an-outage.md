# 823. One node's restart forgets the bound of an outage

**Fixed in format 6** by [logged time](../decisions/logged-time.md): a node measures its outage once, at its start, and logs that. The test is now an ordinary one. The other way ends for the same reason, and has no test of its own.

The rest is as it stood before.

**Open.** No fix was tried.

**Found by** independent testing of bug 820's fix, on real processes (`scripts/lease/forgotten_bound.py`). It showed in five of six runs, and in none of six without the restart or on `158f405f`.

**How it shows.** After a power cut the nodes start with right clocks, while the store is away. Every clock, the store's too, steps an hour ahead while the nodes run. One node restarts, and the store returns. The money of a hold of 600 s is spent after 17, against promise 25. In format 4 a restart of all nodes does as well as the power cut.

**Cause, by reading.** `max_outage` is not logged, and without gaps the record has no uptime. So the restarted node's first majority is the stepped one. If it reads the store first, it vouches for that time, and the others follow though their own bounds refute it.

**Another way,** which `158f405f` has too. The machines boot a minute behind their logs, beside a right store, and so get no bound. The same step then ends the hold with no restart.

**Left to try.** A node refuses a vouched time that its own bound refutes. To log the bound would take a new format.

**Test.** `known_bug_823_*` in the simulator is expected to fail. The other way has no test.
