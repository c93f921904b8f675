# 40. A library client that met a node before it had joined never learns its cluster

**Found by** a developer, on a suspicion of the review of `c61c1d0`.

**How it showed.** A client asked a new node for its status while that node waited to join, and went on using it. When another cluster later took that address, the client
used it too, against promise 23 (one live ledger). A review suspected it, and the test below showed it, without credentials.

**Cause.** A link asks which cluster it has reached once, as it opens. A node that had not joined answered "none", and nothing asked again.

**Fix.** The node closes such a connection at its first frame after the node has joined, with "try again". The next link asks afresh. That mends clients of earlier releases too.

**Test.** `a_client_that_met_a_node_before_it_joined_keeps_to_that_nodes_cluster`, in `crates/pennyrail/tests/processes/backups.rs`.

**Cost.** One more connection for such a client.

**What was tried to break it.** Twenty connections asked a node for its cluster without a pause while it joined. In 5 joins of 15 they were answered once as by a member: their requests had been read in the turn in which it joined.
A client could so see one cluster's status, and yet go on to another. The node now looks again before it sends an answer. The test is `a_connection_that_was_told_of_no_cluster_gets_no_answer_from_a_member`.
