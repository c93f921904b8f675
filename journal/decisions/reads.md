# Reads ride on log entries

**Problem.** A balance read must be linearizable with no clock, also on a leader that slept through a split.

**Options.**

1. *A lease.* Free, but safe only if clocks behave. Ruled out: no clock takes part in safety.
2. *ReadIndex*, as our first design had it. A round of heartbeats confirms the leader, with no disk write. But it is
   a second path to an answer about money, with its own queue, its own check of ownership, and two known traps in the
   `raft` crate. Each round is also four more messages, and in that crate every heartbeat answer from a follower that
   has an entry in flight triggers another append.
3. *Ride on the next entry.* A read waits beside the next batch, and is answered when that batch is applied. It is not
   written to the log. If there is no batch, an empty one goes.

**Chosen: 3.** At the rush a shard proposes about every millisecond, so a read adds no message and no write. It goes
through the same fence as a payment, at the same moment, and the argument for it is one sentence: an entry proposed
after the read arrived cannot commit under a deposed leader.

**The price.** A read takes as long as a commit, fsync included, and a shard that is only read writes empty entries.
Option 2 was not built, so the difference is not measured. It is at most one fsync.

A side effect: answers to heartbeats now promise nothing, so they need not wait for the disk, and a follower with a
slow disk does not look dead.
