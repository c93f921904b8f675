# 83. One node that was cut off made a package refuse a valid token

**Found by** a tester of the clients, on real processes.

**How it showed.** A token was made while the first of three nodes was cut off. Every payment of the Python package with it ended in `unauthorized` for as long as the cut lasted, though the other two served (B8).

**Cause.** The node had not heard of the token, and said 401. The packages took that for the answer, and went first to that node from then on.

**Fix.** After a 401 they go on to the other nodes, and prefer none that has given one. They report it once every node that listens has said the same in one round.

**Test.** `a_node_that_does_not_know_the_token_is_passed_over`, in `crates/pennyrail/tests/clients/packages/mod.rs`, in both languages. The first case now passes.

**Cost.** A wrong or revoked token takes a request to each node, and ends in `NoAnswer` while one of them hangs or says to try again. A revoked token may so reach a node that its revocation's answer named as unconfirmed, as it could when that node came first.

**The first fix fell short.** It reported the 401 after one round, even if the other nodes had only been silent. A second tester paused those for 5 s, and a freeze that was refused took effect. The test has that case too.

**What was tried to break it.** On real processes, in both languages, a new token was used while one node was cut off and the other two were paused for 5 s. That showed the fault above, and the same freeze now succeeds.
