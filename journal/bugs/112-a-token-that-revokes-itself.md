# 112. A token that revoked itself while a node was down was not told of its success

**Found by** a tester of the clients, on real processes. **It is fixed over HTTP, and narrowed for the command line and the library.**

**How it showed.** One node of four was down, and an admin's token revoked itself. The command line said that some shard had no majority without that node, which was false. Over HTTP the connection was closed with no answer.
The token was revoked each time.

**The causes.** If a node is silent, the library asks the others for their rosters. They refused the token that had just been revoked, and that passed for a missing majority.
And a node closes the HTTP connections of revoked tokens every second, while this request waits 2 s for the silent node.

**The fix.** `crates/client/src/tokens.rs` asks for no rosters if the silent nodes are too few to be half of any shard's voters. Rosters never shrink, so even stale routes show that.
`crates/http/src/guard.rs` keeps a connection open while its request revokes its own token. The next review closes it.

To read the rosters before the revocation was weighed, and not built: one could change in between. To show them to a revoked token would break a promise.

**The test** is `a_token_that_revokes_itself_while_a_node_is_down_is_told_of_its_success`, in `crates/pennyrail/tests/processes/revocation.rs`. It fails without either part.

**What it cost.** That one connection is closed within a second of its answer, which may be seconds after its node has heard of the revocation. It serves no other request meanwhile.

**What stays open.** With more silent nodes, such a caller of the library cannot tell whether every shard has a majority. Its error now says that one may have none, and to revoke again with a valid token.
A node that hears of the revocation from another before it reads the request refuses that, and counts as silent. On a machine that was starved of CPU, the command line still got that error 2 times of 12, where it had got it every time.
Over HTTP the node asks with its own rights, and 12 of 12 succeeded. The expected failure is `known_bug_112_a_token_that_revokes_itself_while_two_idle_nodes_are_down_is_told_of_its_success`.

**What was tried to break it.** Another tester revoked a token with itself 160 times over HTTP, half of them in a mixed cluster, and each succeeded. On the command line the open part is common: with one node of five down, 9 of 24 failed on idle cores,
two of them saying only that the token had been revoked. With another token none of 84 failed. No node served a token after a revocation that succeeded.
