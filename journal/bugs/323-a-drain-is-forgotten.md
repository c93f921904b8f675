# 323. A drain was forgotten after a notice was undone

**Found by** independent testing of machines that come and go.

**How it showed.** A drained node left, was off for 70 s, and took replicas after `leave --undo`.

**Cause.** Its automatic removal replaced the drain, and a removed node returns to service.

**Fix.** A node whose own log has a notice under a drain returns drained.

**Test.** `a_drain_outlasts_the_removal_of_a_node_that_had_left_and_returns`. The first case no longer shows the bug.

**Cost.** None.

**What was tried.** A bit in the removed record was weighed, but would drain a new machine that is given the same address. The new tests were not run without the fix, and no independent test has attacked it yet.
