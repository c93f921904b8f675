# 780. A replica goes straight back to the full disk that it has left

**Found by** the simulator, on `56818b3e`: seeds 2000645 of `notices` and 2000318 of `broken-logs`.

**How it showed.** A shard left a node that was short of disk. Within a second another move took it back, to even out a zone or to relieve strain. It then stayed for a minute, and could not merge.

**Cause.** A node is fit once it holds less. Only the moves off a full disk remembered where the shard had been.

**Fix.** A move that can wait passes over such a node for a minute, and after a second time for 15.

**Cost.** A disk that has been enlarged gets that shard so much later. Another shard, or a new leader, may still try it once.

**Test.** `a_zone_is_not_evened_out_onto_a_full_disk_*` and `strain_sends_no_replica_straight_back_*` failed without the fix. Both seeds passed with it.
