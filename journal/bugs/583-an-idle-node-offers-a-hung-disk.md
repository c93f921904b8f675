# 583. An idle node offers a disk that has long hung

**Found by** `lasting` seed 5345.

**How it showed.** Ten seconds after an idle node's disk had hung, a split chose it. That split waited 5 s, and was aborted.

**Cause.** A node that holds nothing writes nothing, so it had not noticed. One that had noticed still answered surveys as fit.

**Fix.** A survey makes such a node write a record, if it has written none for 5 s. While that is late it ranks as slow, and after 5 s no leader chooses it.

**What lost.** To answer only after a sync is exact, but a spare with a slow disk would never answer in time. A write every second would also show a hang before the first survey, but would fill and wear the disks of idle machines. Neither was built.
So the first survey after a hang can still choose the node, which costs one attempt.

A write after 1 s without one shifted three tests whose seeds pass by chance: `an_old_copy_that_has_answered_reads_*`, `a_sleeper_needs_no_pause_*` and `repaired-receiver-is-found-through-another-node`. They were not traced.

**Tests.** That seed, and `no_split_chooses_an_idle_node_whose_disk_hangs`. Both failed without the write.

The first of the three shifted tests was probably [bug 615](615-status-hides-an-old-copy-that-wins.md).
