# 1210. An old roster without a lease elects a leader, and its shard is then not repaired

**Found by** a new test of [bug 1103](1103-an-old-copy-completes-the-old-roster.md). No release had it.

**How it shows.** Over a lease after a rebuild, the lost pair and an old copy of the survivor reach no store and no other node. They pay nothing, but elect a leader that takes office.
Once they are back in touch, the simulator ends with `stuck`, since the shard lacks a replica. The cause of that has not been traced.

**Cause.** That leader's first entry is committed, and so forks the log. The rebuilt shard is then found outdated, and serves no more, which is worse than this report had it.

**Fixed.** A winner whose node is denied a lease reads the newest log mark before it takes office, however long the archive is away. It could serve nobody meanwhile.

A copy that is restored with its memory while it leads holds no election. `old_rosters::so_it_is_if_the_copy_*` has that, and passes without this fix too.

**Test.** `old_rosters::the_shard_is_repaired_once_such_a_roster_is_back_in_touch` was the expected failure.
