# 620. A hold expired early as machines booted in turn under a bad time server

**Found by** `notices` seed 139, on a draft of the fix of bug 617, which only shifted the seeds. It is open, and has not been traced.

**How it showed.** A hold of an hour was gone after 7 s. For 3 s of those every clock, the store's too, was wrong, and was stepped forward as well as back. Six machines of eight booted meanwhile, most of them empty, and never five at once.
On a later draft, `replicas` seed 87 spent held money after four machines had booted in turn under such errors.

**Cause.** Perhaps that of bug 446: no uptime was left to contradict a step. The seeds' judge excuses that only if most machines are off at once.

**Test.** `replicas` seed 87 shows it, until the code shifts that seed. A story with those faults is left to write.
