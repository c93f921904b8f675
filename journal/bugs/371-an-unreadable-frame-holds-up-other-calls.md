# 371. A frame that another release cannot read holds up a client's other calls

**Found by** independent testing of the Rust library, beside 0.1.0.

**How it showed.** One payment with a rule, sent to a node of 0.1.0, stopped that client's others for 5 s.

**Cause.** Whoever cannot read a frame drops the connection, and all its calls are sent again together.

**Fix.** A request that the previous release cannot read goes over connections of its own. Its row in the codec's table decides that, so a new operation needs no listing, and a new release does not compile until the first new row is named.

**Test.** `a_request_that_a_node_cannot_read_holds_up_no_other`. As an expected failure it had a node that could not read a `Read`. It now has one that cannot read `Resume`, as `158f405f` cannot.
The first script needs nodes of format 3, which no longer serve beside this version.

**Cost.** `clear_cap` and `resume` each dial anew. Every call but a payment is encoded once more.

**What was tried.** To ask each node for its newest format was not built: it needs a new operation itself, and a node may go back between the question and the request.

The second driver and its test [went with format 5](2070-the-second-driver.md).
