# 371. A frame that another release cannot read holds up a client's other calls

**Found by** independent testing of the Rust library, beside 0.1.0.

**How it showed.** One payment with a rule, sent to a node of 0.1.0, stopped that client's others for 5 s.

**Cause.** Whoever cannot read a frame drops the connection, and all its calls are sent again together.

**Fix.** **It is open.** A request in a frame has no length, so it cannot be passed over.

**Test.** `known_bug_371_a_request_that_a_node_cannot_read_holds_up_no_other`.

**Cost.** None.

**What was tried.** Nothing was built. A client could ask each node for its newest format, and refuse what that node cannot read.
