# 63. A repeated release was confirmed from a stale record

**Found by** a developer who searched for more bugs.

**How it showed.** A released node was started again, and was given a replica. A node that had been cut off meanwhile still answered that it "may be switched off".
`examples/scheduler.py` asks again for just this reason, and then stops the machine.

**Cause.** If the asked node's record said "released", the client answered by itself, since a released node may be off.

**Fix.** The client first asks the released node. If that gives no answer in a second, the record is confirmed as any order is, by a majority of the first key's shard, where a later record comes to light.

**Test.** `a_release_is_not_confirmed_again_by_a_node_that_missed_the_released_ones_return` in `crates/pennyrail/tests/processes/nodes.rs`, which fails without the fix.

**Cost.** A repeat for a node that is off takes a second, and needs the first key's shard, as the first release did. There is no new message.

**Its limit**, which breaks no promise. A node whose return neither the caller nor that majority can hear of is taken to be off. [The guide](../../docs/guides/scale.md#switching-machines-off) has always said that to stop
a released node which has been restarted can cost a repair.

**What was tried to break it.** On real processes, a released node came back and took a replica, and a node that was cut off was asked to release it again, while it ran, was paused, and had been killed. None of the five requests was confirmed.
