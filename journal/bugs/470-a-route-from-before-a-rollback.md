# 470. A client kept a route from a history that had been rolled back

**Found by** the simulator's `old_copies_that_have_gone_their_own_way_are_outdated_by_an_idle_mark`, after the fix of bug 361 had moved its timing.

**How it showed.** A shard ran on old copies of its folders, and was then given its latest ones back. It served, but a client that had called the old copies got no answer in 50 s. Six seeds of 40 ended so. No data was lost.

**Cause.** Both sets of folders held an election in term 3, with different winners. A client takes only a later route, so it ignored every redirect, and would have until the shard's term passed the one that it knew.

**Fix.** Once a route has been suspected for 2 s, and no relay works, a client takes any route with another leader, if that leader itself offers it. It asks an informant for its own route at 2 s, 4 s, 8 s and so on, since one that has only an earlier route offers none.

**Test.** `a_route_from_a_history_that_was_rolled_back_is_given_up`. The script above passed 100 seeds of 100.

**Cost.** A few more small questions in a long outage.

**What was tried.** The first guess was that the latest folders had been outdated, or an account lost. The trace showed a leader that served, and was never asked. To take any route that a node offers was not built: a node that is cut off would then reset the circuit breaker again and again. A node's own map still takes only later routes, and nodes that stay up through such a rollback were not tested.
