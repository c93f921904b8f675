# 2080 and 2081. Calls that wait for more than their own shard

**Found by** independent testing of a record under faults, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

| bug | how it shows | cause |
| --- | --- | --- |
| 2080 | After a pause of all nodes, a payment waits 11 s for an overdue hold. | A pause does not count towards a hold's lifetime. |
| 2081 | While the store hangs, one caller's fast clock delays everybody's holds. | They share a queue for the look at the fence. |

Bugs 2071 to 2079 have [their own page](2072-a-fix-misses-a-copy.md).
