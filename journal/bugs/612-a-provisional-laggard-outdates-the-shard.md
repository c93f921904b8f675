# 612. A provisional laggard turned one revert into a stop for good

**Found by** independent testing of the [log marks](../decisions/log-marks.md) on real processes, before they were in the product.

**How it showed.** A follower was cut off between a power cut and the archive's return. Later the other follower was reverted while the leader was down. The shard stayed `shard_outdated` with every node up.

**Cause.** The laggard's vote left the winner in doubt, and a leader in doubt committed as plain Raft does. So its first entry forked the log before it had read the mark. A stale deferred doubt did the same.
By reading, a new group in doubt also took parcels and its activation with no backing.

**Fix.** Every winner is withheld until it is endorsed. A leader in doubt stores marks like any other, if any of its voters is vouched for outright with no caveat, or once it has passed a comparison.
Until then it only reads the mark, since old copies must not shut out the latest folders. That lets it commit its first entry and no other, and its doubt lasts until that entry has backing too.

**Test.** `a_laggard_that_is_still_provisional_does_not_get_its_shard_outdated`. Two fifths of the seeds of the random search begin with a power cut. The script is `scripts/stand-ins/sleeper.py` with `--provisional`.

**Cost.** A sealed split's new group that has had a power cut is no longer repaired without the archive. No other group is either.
