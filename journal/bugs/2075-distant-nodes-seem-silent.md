# 2075. Distant nodes seemed silent

**Found by** independent testing of the callers, on `0765af22`, [with several of its kind](2071-callers-that-wait.md). **Fixed.**

**How it showed.** One quick answer made distant nodes seem silent.

**Cause.** Patience went by the quickest answer of any node.

**Fix.** It goes by each node's own.

**A wrong guess.** With patience for each node, one run in two still had a payment of 2.0 s. Go waited for a distant witness only as long as for the near node in doubt, and so never heard it.

**Test.** `no_call_is_repeated_because_*`, `a_near_node_that_falls_silent_*`.
