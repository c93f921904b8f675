# 927. A node that could not read its machine's memory took it for none

**Found by** starting a node as under systemd's `ProcSubset=pid`, on `7e23de0a`. The fourth account got 507.

**Cause.** A missing `/proc/meminfo` gave a total of 0.

**Fix.** The `sysinfo` system call is asked too, and the least known figure counts. With none, the node asks for `--memory`.

**Test.** `a_node_that_cannot_read_meminfo_still_knows_its_memory`.
