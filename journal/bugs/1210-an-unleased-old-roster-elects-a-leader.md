# 1210. An old roster without a lease elects a leader, and its shard is then not repaired

**Found by** a new test of [bug 1103](1103-an-old-copy-completes-the-old-roster.md). No release had it.

**How it shows.** Over a lease after a rebuild, the lost pair and an old copy of the survivor reach no store and no other node. They pay nothing, but elect a leader that takes office.
Once they are back in touch, the simulator ends with `stuck`, since the shard lacks a replica. The cause of that has not been traced.

**Open.** A node without a lease could hold Raft messages until its search for rebuilds succeeds, since it cannot serve anyway. That was not tried, as it changes what status says after a power cut with no store.

**Test.** `known_bug_1210_*` is expected to fail.
