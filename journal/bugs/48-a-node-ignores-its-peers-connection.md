# 48. A node that could not dial another ignored that one's connection

It sent the other nothing for as long as its own dials failed. When both dial at once the lower address keeps its own connection, and a node that fails again and again is nearly always dialling.
Since `d96b85a`, a node whose dial fails writes to the connection that the other opened. [The full entry](../verification/bugs.md#a-node-that-could-not-dial-another-ignored-that-ones-connection) says what else was tried.

**Test.** `a_node_that_cannot_be_dialled_is_reached_through_the_connection_that_it_opened`, in `crates/server/src/links.rs`. A second reader read the fix, and found no fault.
