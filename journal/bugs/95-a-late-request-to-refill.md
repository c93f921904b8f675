# 95. An HTTP request to refill that arrives late is carried out, and undoes a later refill to another balance

**Found by** the developer of the fix for [bug 92](92-a-failed-refill-lands-late.md). **It is narrowed, and still open.**

**How it showed.** A request to refill to 1,000 was sent to a paused node, and its caller gave up. A refill to 0 then succeeded at another node. When the first node woke, it read the request, and every cashier got 1,000.
A repeat with the same balance is safe: the late request brings the cashiers to that balance again, and they are never left with another.

**Cause.** The request holds only the balance, and the node that reads it begins a new run.

**What was built.** A node refuses a request that has waited to be read, if its caller has hung up. [Bug 96](96-an-order-that-timed-out-undoes-a-later-one.md#over-http) has the change, its test, its cost and its limits.

**Why no node can mend the rest.** A request that a proxy has held back is, byte for byte, one that its caller has just sent, and that one must be carried out. Only the caller can tell them apart, by naming
something that it has read, such as the logbook's version. That would be a new field of the API, and would guard only callers that use it. The library and the command line read that version first, and do not have this bug.

**Test.** `known_bug_95_a_request_to_refill_that_arrives_late_does_not_undo_a_later_refill` in `crates/pennyrail/tests/processes/fairness.rs`.
