# 694. A shard that shrinks keeps a voter that cannot catch up

**Found by** independent testing of membership, by reading. It was reproduced in the simulator.

**How it showed.** One of five voters had no room for the copy that it needed. After an order for three replicas the shard stayed at five.

**Cause.** That voter answers, so it was among those to keep, and a shard shrinks only once all of those keep up. The fix of bug 345 had not reached this choice.

**Fix.** A voter whose copies keep failing is kept last, as a drained one is. That costs nothing.

**Test.** `a_shard_that_shrinks_does_not_keep_a_voter_that_has_no_room_for_its_snapshot`, which failed without it.
