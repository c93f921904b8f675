# 362. A stale client found new shards one at a time, and its seeds last

**Found by** independent testing of the Rust library, on real processes.

**How it showed.** A client slept while one shard became 32, and the first three nodes left. A third of its next payments timed out. After a fleet had shrunk, a quarter of the clients took 2.5 or 4.5 s to reach a seed.

**Cause.** An inquiry finds one key's route, and the next began again with the dead followers. The outsider that it asked was the node that spoke last, even if that had hung up, or else any stale route's voter.

**Fix.** A client that hears of a route two or more splits below a suspected one fetches that node's whole map. A node that has hung up no longer counts as the last that spoke, and every other draw of an outsider is among the seeds alone.

**Test.** `a_caller_that_has_slept_through_many_splits_finds_all_the_shards_at_once` and `a_seed_is_asked_before_the_other_nodes_that_have_gone`.

**Cost.** One map for each such client.

**What was tried.** To fetch the map after every split was not built, since each of a crowd would then do so at once.
The first version asked a client's seeds twice each if it knew no other node, so it was half as quick among many that were off. The simulator's `nobody_writes_to_a_released_node_even_to_place_a_split_or_a_repair` caught that.
