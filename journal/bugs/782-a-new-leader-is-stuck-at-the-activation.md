# 782. A new shard never serves if its leader changes at the activation

**Found by** the simulator, on `56818b3e`: seeds 2001343 of `disaster` and 2000464 of `broken-logs`. The log marks brought it, so `158f405f` does not have it.

**How it showed.** A split's new group had a power cut after the seal, and then lost a voter. Its leader stopped at the activation. The next one never took office, though a majority and the archive were up. It was seen only with five replicas.

**Cause.** A group whose doubt is deferred may store log marks only until it is activated. The winner stored one, which committed the activation but not its own first entry. It could then store no other.
A leader that stores nothing commits that entry on a reading of the marks. This one counted no reading, since it had the archive's vote already.

**Fix.** It counts the reading, and keeps what the archive has acknowledged. Its own mark proves more than a reading, so it commits nothing that a leader which had only read could not. It costs nothing.

**Test.** `a_new_group_in_doubt_serves_though_its_leader_changes_at_the_activation` failed without the fix. Both seeds passed with it.
