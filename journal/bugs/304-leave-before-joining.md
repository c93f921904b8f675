# 304. `leave` succeeded on a node that had not joined

**Found by** a reading of the request path, and independent testing of the known bugs.

**How it showed.** Two machines whose volumes were not mounted said that their disks could be destroyed, which ended a shard.

**Cause.** A node with no cluster skipped the check of the routes. A restart also forgot that the node had left.

**Fix.** The answer follows the node's state. `leave` marks the notice as met before it exits, and a start recalls that. Promise 32 loses its exception for a restart.

**Test.** `an_empty_node_that_knows_no_route_keeps_its_disk_in_every_state` and `a_node_that_has_left_has_still_left_after_a_restart`. The first case no longer shows the bug.

**Cost.** `leave` takes 0.3 s more, and fails on a machine that never joined.

**What was tried.** The node could mark the notice itself, but root may own that file. The new tests were not run without the fix, and no independent test has attacked it yet.
