# 112. A token that revoked itself while a node was down was not told of its success

**Found by** a tester of the clients, on real processes.

**How it showed.** One node of four was down, and an admin's token revoked itself. The command line said that some shard had no majority without that node, which was false. Over HTTP the connection was closed with no answer.
The token was revoked each time.

**The causes.** If a node is silent, the library asks the others for their rosters. They refused the token that had just been revoked, and that passed for a missing majority.
And a node closes the HTTP connections of revoked tokens every second, while this request waits 2 s for the silent node.

**The fix.** `crates/client/src/tokens.rs` asks for no rosters if the silent nodes are too few to be half of any shard's voters. Rosters never shrink, so even stale routes show that.
`crates/http/src/guard.rs` keeps a connection open while its request revokes its own token. The next review closes it.

**The test** is `a_token_that_revokes_itself_while_a_node_is_down_is_told_of_its_success`, in `crates/pennyrail/tests/processes/revocation.rs`. It fails without either part.

**What it cost.** That one connection is closed within a second of its answer, which may be seconds after its node has heard of the revocation. It serves no other request meanwhile.

**What that left open.** With more silent nodes, such a caller of the library could not tell whether every shard had a majority.
A node that heard of the revocation from another before it read the request refused that, and counted as silent. On a machine that was starved of CPU, the command line still got that error 2 times of 12, where it had got it every time.
Over HTTP the node asks with its own rights, and 12 of 12 succeeded.

**What was tried to break it.** Another tester revoked a token with itself 160 times over HTTP, half of them in a mixed cluster, and each succeeded. On the command line the open part was common: with one node of five down, 9 of 24 failed on idle cores,
two of them saying only that the token had been revoked. With another token none of 84 failed. No node served a token after a revocation that succeeded.

## The second fix, for the command line and the library

A token that revokes itself first reads each node's status, which also opens its connections. The digest in its request to a node then covers that node's rosters as well as the list of nodes.
An empty answer says that both were still the same when the node had the revocation, so the majorities can be counted with no further question. No message has changed.

A node that has heard from another first gives the same empty answer, after its sync, if the digest matches. Otherwise it refuses, as it does all else. So the revoked token changes nothing, and learns only that what it saw is still so.
It can open no new connection.

| option | why not |
| --- | --- |
| Count a node's "this token has been revoked" as its confirmation | That can come before the node's sync. And it does not name a newcomer that has just enrolled there, which would then be neither told nor listed as unconfirmed (G19). |
| Read the rosters before, and trust them | One could change in between. |
| Show the rosters to the revoked token | It must see nothing. |

**The tests** are in the same file. `a_token_that_revokes_itself_while_two_idle_nodes_are_down_is_told_of_its_success` was the expected failure. The others are
`a_node_that_has_heard_first_confirms_a_tokens_own_revocation_and_shows_it_nothing` and `a_token_that_revokes_itself_is_not_told_of_success_while_a_shard_lacks_its_majority`.

**What it cost.** Such a revocation asks each node for its status once or twice, and begins a second later while a node is down. A revoked admin's connections to the binary port are closed after 0.5 to 1.5 s, and not within one.
The answer is still "unconfirmed", which promises nothing, if too many nodes have the last release, are over half a second late, or change a roster in that moment.

**What was tried to break it.** A third tester made 252 such revocations with the command lines of both releases, on new and mixed clusters, with splits, merges, nodes down or no majority.
After a success no node that it did not name served the token. All 12 without a majority were unconfirmed. In 12 revocations an admin's open connection was closed after 0.6 to 1.46 s.

## What stays open

Among nodes of `c61c1d0` the answer was always "unconfirmed"; those are unsupported. It can still be so if two nodes are down, and another is over half a second late or changes a roster in that moment.
That promises nothing false, and a repeat with another token confirms it.

## The third fix, in format 6

The nodes confirm a revocation among themselves ([orders-in-the-log.md](../decisions/orders-in-the-log.md)). So the library counts no majorities, and a late node or a change of roster costs nothing.
It needs the answer of any one node that it has seen in format 6. If every such node is late in that moment, the answer is "unconfirmed", which is then the truth as far as any caller can know.
The test is `a_token_that_revokes_itself_is_told_of_its_success_though_two_nodes_are_down_and_the_leader_is_silent`.
