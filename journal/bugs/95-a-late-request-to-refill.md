# 95. An HTTP request to refill that arrives late is carried out, and undoes a later refill to another balance

**Found by** the developer of the fix for [bug 92](92-a-failed-refill-lands-late.md).

**How it showed.** A request to refill to 1,000 was sent to a paused node, and its caller gave up. A refill to 0 then succeeded at another node. When the first node woke, it read the request, and every cashier got 1,000.
A repeat with the same balance is safe: the late request brings the cashiers to that balance again, and they are never left with another.

**Cause.** The request held only the balance, and the node that read it began a new run.

**What was built first.** A node refuses a request that has waited to be read, if its caller has hung up. [Bug 96](96-an-order-that-timed-out-undoes-a-later-one.md#over-http) has the change, its test, its cost and its limits.

**The fix.** A request can name the logbook's version, which its caller reads from a path of its own. A run begins by a compare-and-set from the version that it found, and it is now refused if that is not the one named.
Every refill that succeeds has raised it. So the late request pays nothing, wherever it was held up, and no clock takes part.

**Test.** `a_request_that_names_its_version_does_not_undo_a_later_one`, in `crates/pennyrail/tests/processes/late_orders.rs`. It fails if the version is ignored.

**What it cost.** The API has one more path and a query, and a refill takes one more request. A repeat after an interrupted refill gets 409, and must read the version again.

**A request that names no version** is, byte for byte, one that its caller has just sent. So it gets 428, and the check for callers that have hung up is deleted.
The test is `late_orders::an_http_order_or_refill_without_a_version_changes_nothing_and_is_told_where_to_read_one`.

**On real processes** another tester ran 40 races of three refills that named one version. Exactly one won each, and every replay got 409.
