# 103. The packages began every call at the same silent nodes, and never reached one that served

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A client listed three machines of five nodes each, and the first machine hung. The cluster failed over, but every call of either package ended as "unknown" after 10 s, for as long as that machine was away (B8, G8, D31).
With a timeout of 2 s or less, one silent node was enough.

**Cause.** A call began at the node that had last answered. One that ran out of time left that as it was, so the next tried the same nodes.

**Fix.** A client keeps its nodes in an order. One that answers goes to the front, and stays there until another does. Any other that gives no answer of its own goes to the end. So every call that runs out of time leaves the next a different list.
Once a call with no time for two nodes has run out of it, half of the calls, by chance, ask the first node last, until one is answered.
A 503 or a 429 moves no node, or the callers of a dead shard would bring a silent node to the front for all the others.

**Test.** `a_silent_node_does_not_use_up_the_time_of_every_call`, in `crates/pennyrail/tests/clients/packages`, fails without the fix in both languages. `a_silent_node_that_is_first_is_passed_over` has the call with time for one node.

**Cost.** With a timeout of under 4 s, a caller may lose a few calls to each silent node. A first call still ends as "unknown" if the silent nodes at the front use up its time.

**What was tried to break it.** Another tester reran the first case, in which only the first call was then unknown, cut off and restarted five nodes, and ran callers of a lost shard beside others. Those held.
But the first version of the fix moved the node that had last answered to the end too, and a caller cannot tell a silent node from a slow request. With the archive away and one machine hung, a client's statements so brought the silent nodes to the front,
and 4 of its 10 payments ended as "unknown", which was worse than before. `a_call_that_is_slow_everywhere_moves_no_other_to_another_node` fails on that version in both languages.

A third tester broke the second version, which passed the first node at every second call, and did not count the longer wait of a change of tokens. A caller whose every second call was slow anywhere never paid, and one that only revoked,
with a timeout of 5 s, never got past one hung node. `a_silent_node_that_is_first_is_passed_over` and `a_change_of_tokens_passes_over_it_too` fail on that version.
A fourth tester reran both of those cases on the present version. Of 8 revocations 7 succeeded in each language, and of 8 payments between slow calls 5 and 2. The payments beside statements all committed at once.
