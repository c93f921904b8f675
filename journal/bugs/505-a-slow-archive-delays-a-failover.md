# 505. A slow archive takes a failover over a second

**Found by** independent testing of the fix of bug 17, which caused it. It is open.

**How it shows.** With an archive that takes 0.25 s and round trips of 60 ms, a leader whose disk hangs is replaced in 1.06 to 1.10 s, where `158f405f` took 0.60 to 0.65. The script is [failover.py](scripts/stand-ins/failover.py).

**Cause.** A winner's wait for the marks, of 200 ms, and its first stand-in's, of 300 ms, run one after the other.

**Left to try.** One deadline, counted from when the old leader was last heard. Each shorter wait widens the open cases of bug 17.

**Test.** `known_bug_505_*`.
