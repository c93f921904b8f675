# 2071 to 2081. Calls that wait for more than their own shard

**Found by** independent testing of the callers, and of a record under faults, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

| bug | how it shows | cause |
| --- | --- | --- |
| 2071 | Releases, look-ups and openings for a dead shard use up the token's rate. | The charge is given back for only three kinds of reply. |
| 2072 | Go tries one dead idle connection after another. | It closes the idle ones after an error, but not after a timeout. |
| 2073 | Go's stuck statements take the payments' connections. | All lanes share one transport. |
| 2074 | The packages keep returning to a node that is cut off. | A node without zones never learns that it is. |
| 2075 | One quick answer makes distant nodes seem silent. | Patience goes by the quickest answer of any node. |
| 2076 | A Go call with an endless timeout never recovers from a long outage. | Its attempts' time doubles until it overflows. |
| 2077 | On Python 3.11.2, a call that a cancelled task makes while it cleans up raises `CancelledError`, though it pays. | That version's `asyncio.timeout` does so in such a task. |
| 2078 | Python never sends a lone key that ends in a line break. | It is not trimmed, and the refusal of the header passes for a node's failure. |
| 2079 | Go gets no answer through a balancer, given a `tls.Config` that another transport has used. | That offers HTTP/2, which the package does not speak. |
