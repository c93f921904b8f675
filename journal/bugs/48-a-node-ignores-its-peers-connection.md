# 48. A node that could not dial another ignored that one's connection

**Found by** a developer, by reading.

It sent the other nothing for as long as its own dials failed. When both dial at once the lower address keeps its own connection, and a node that fails again and again is nearly always dialling.
Since `d96b85a`, a node whose dial fails writes to the connection that the other opened. [The full entry](../verification/bugs.md#a-node-that-could-not-dial-another-ignored-that-ones-connection) says what else was tried.

**Test.** `a_node_that_cannot_be_dialled_is_reached_through_the_connection_that_it_opened`, in `crates/server/src/links.rs`.

**What was tried to break it.** A port that refuses connections was no trouble. But one that takes each connection and closes it, as a proxy does for a node that it cannot reach, counted as dialled, and none of 40 packets came.
A dial has now failed unless the other end has said its name. The tests follow the one above. A port that takes a connection and stays silent looks like a paused node, and is still written to.
