# 717. A shard stops if the voter with the longer log lacks the archive

**Found by** `nodes_that_do_not_share_the_archive_*`, which failed in CI, and then in 4 runs of 64. It came with [log marks](../decisions/log-marks.md). **It is open.**

**How it shows.** One node is away, and one of the other two cannot reach the archive. They had reached term 31 after 12 s, and answered nothing.

**Likely cause,** from their statuses. Only the longer log can win. Its node cannot be endorsed, and gives way to the other, which cannot win.

**Left to try.** Let a voter that reaches the archive ask it on the winner's behalf.

**Test.** `known_bug_717_*`, which is that test as it was.
