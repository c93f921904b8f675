# 619. A node of the version before never endorsed a winner

**Found by** independent testing of the log marks on real processes.

**How it showed.** With the archive away, a node came back as `158f405f` after the election. All three were up, and nothing was paid until the archive returned.

**Cause.** That version does not say in a heartbeat's answer where its log ends. Its vote would count, but the winner never stood again.

**Fix.** A winner that the archive has failed, and that hears every voter and is still not endorsed, steps down.

**Test.** `scripts/stand-ins/back.py`. The simulator has no old program, but a blank replica is as silent, so the test of bug 618 takes the same path.

**Cost.** One more election.
