# 611. Without the archive, a returning voter never got its snapshot

**Found by** independent testing of the [log marks](../decisions/log-marks.md) on real processes, before they were in the product.

**How it showed.** A follower missed 1.5 million accounts, and came back during an outage of the archive. With all three nodes up nothing was paid for 40 s, and status showed only warnings.

**Cause.** The winner's first entry waited for that voter. After 0.5 s the winner stepped down, to free its calls, which ended the snapshot.

**Fix.** A leader steps down only if it may hold calls, which a winner does not before its first commit, and only if its commit index has stood still. Status says `awaits_archive` for any leader that lacks a voter and the archive, even an idle one,
and `trust --without-archive` reaches just those.

**Test.** `a_voter_that_returns_while_the_archive_is_away_*` failed before the fix. The script is `scripts/stand-ins/catch_up.py`.

**Cost.** None.
