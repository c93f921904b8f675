# 610. A sleeper brought back `trust --without-archive`

**Found by** independent testing of the [log marks](../decisions/log-marks.md) on real processes, before they were in the product.

**How it showed.** A follower was down when the archive returned. Later the other follower was reverted, the leader died, and the sleeper started. A balance was spent twice, in 4 runs of 4.

**Cause.** The sleeper was still overruled, and its vote passed that on. An overruled leader committed as plain Raft does, though the archive worked.

**Fix.** A candidate that is vouched for outright takes no overruling from a vote. An overruled winner is in doubt unless a quorum of its voters is overruled too.
Even then it does without the archive only from an error of the archive in its own term until it next stores a mark. The overruling ends only once a mark, or every voter, has all that was committed under it.
A snapshot from *during* the overruling, put back beside a sleeper in another outage, looks just like the first outage going on. The operator's word has to cover that.

**Test.** `a_laggard_that_is_still_overruled_waives_nothing` failed before the fix. A fifth of the seeds of the random search now begin so. The script is `scripts/stand-ins/sleeper.py`.

**Cost.** An overruled shard's failover waits for one request to fail, which takes 5 s if the store hangs. If a bare majority has a voter that never heard of the overruling, the operator must give it again.
