# 345. A voter with no room for its snapshot is never replaced

**Found by** independent testing of durability and membership, on `158f405f`.

**How it showed.** A follower gave its copy up again and again. After 90 s the shard still had two working replicas, beside an idle machine.

**Cause.** A repair heeded only the failed copies of learners, and a voter that answers is never lost.

**Fix.** A voter that has failed two copies while its log stood still is replaced as one with a notice is: on another node, and voting until then.

**Cost.** A voter that restarts twice during one copy may be moved needlessly. A new leader counts from zero.

**Test.** `a_voter_that_has_no_room_for_its_snapshot_is_replaced`, which fails without the fix. Its first form lowered `log_bytes` in place of `tail_bytes`, so the voter needed no snapshot.
