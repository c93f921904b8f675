# 153. Only the root cgroup's memory limit was read

**Cause.** `sysinfo` reads the limit at the top of `/sys/fs/cgroup`. That is a container's own, but under systemd's `MemoryMax=` a node took the whole machine's memory for its own, and would have admitted accounts until it was killed.

**Fix.** `server::machine` finds the process's cgroup under each mount, of version 1 or 2, and takes the least limit from there up. `memory.high` only throttles, and is not read.

**Test.** `the_memory_limit_is_the_least_of_the_own_cgroup_and_its_ancestors`, on trees of ordinary files. No node has been run under a real `MemoryMax=`.
