# 40. A library client that met a node before it had joined never learns its cluster

**How it showed.** A client asked a new node for its status while that node waited to join, and went on using it. When another cluster later took that address, the client
used it too, against promise 23 (one live ledger). A review suspected it, and the test below showed it, without credentials.

**Cause.** A link asks which cluster it has reached once, as it opens. A node that had not joined answered "none", and nothing asked again.

**Fix.** The node closes such a connection at its first frame after the node has joined, with "try again". The next link asks afresh. That mends clients of earlier releases too.

**Test.** `a_client_that_met_a_node_before_it_joined_keeps_to_that_nodes_cluster`, in `crates/pennyrail/tests/processes/backups.rs`.

**Cost.** One more connection for such a client.

**What was tried to break it.** The change was read, and nothing was found.
