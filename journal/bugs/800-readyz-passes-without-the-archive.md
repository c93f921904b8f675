# 800. `/readyz` passed while the archive was away

**Found by** a check of the manual against the product, and by independent testing of the promises: `scripts/stand-ins/readyz_without_archive.py`.

**How it showed.** The archive had been away for 10 s, and every node was ready. One was stopped, as a rolling restart would, and no payment was confirmed. Status had said that no zone's loss would stop anything.

**Cause.** [Log marks](../decisions/log-marks.md) made the archive a voter. The census and the zones' lines still counted only replicas.

**Fix.** A group is whole only if none of its voters' nodes has trouble with the archive. A zone's loss counts as stopping a shard if no voter elsewhere reaches the archive.
`leave` and `release` also say that a machine may go, but only once it holds no voter, so they need no stand-in.

**Cost.** A rolling restart waits for the archive, even if only one node lacks it. A node of `158f405f` that runs a part of the census still passes it.

**Test.** `without_the_archive_no_node_is_ready_*` failed without the change to status, and `a_group_is_not_whole_*` has the census's case. A test in the simulator was dropped, since its idle nodes do not watch the archive.
