# 151. Failover is late just after a follower's cut has healed

**Open.** It costs only time.

**How it showed.** On real processes at `7ef9068b`, a follower was cut off briefly, and its leader was killed just after the cut had healed. Callers waited 1.1 to 1.2 s, where fast failover (promise 8) allows 1.
The changelog of that commit called this fixed.

Its cause has not been traced, and the project has no test of it yet.
