# 390. The fleet wants no machine when memory runs out

**Found by** independent testing by the guides, on `158f405f`.

**How it showed.** With six of twelve machines on, openings got 507 and status said "Add machines", while `fleet` wanted six.

**Cause.** The plan counted only the load that nodes lead.

**Fix.** Each strained node calls for one more than those in use, in whole copysets. That is the condition on which its replicas move away, and a node has it from three quarters of the accounts at which it refuses.

**Cost.** Up to one idle machine stays on for each strained node that no move can relieve, rounded up to a copyset. `nodes_wanted` still counts only load, so a scheduler must go by `/v1/fleet`.

**What lost.** Neither was built. Counting only nodes that are out of memory would start machines after the refusals had begun. A forecast needs each node's memory, which a status of format 4 lacks.

**Tests.** `the_fleet_starts_machines_for_nodes_that_are_short_of_memory_under_no_load`.
