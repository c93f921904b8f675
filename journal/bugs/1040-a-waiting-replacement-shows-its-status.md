# 1040. A replacement that still waits shows its status to a token that was revoked late

**Found by** replacing three nodes of `7e23de0a` from a copy of their archive, revoking a token at them after the restore, and taking their fence away.

| the new nodes | status | tokens and the audit | once the fence is back |
| --- | --- | --- | --- |
| `7e23de0a` | 200 | 503 | 401 |
| `33fabe64`, whose wait did not need the old places | 200 | **served** | **200** |
| `42a796b8` | 200 | 503 | 401 |

**Cause.** Status needs no lease, and a replacement may learn of such a revocation only at the end of its wait. Promise 19 says that a node which may have missed one takes no token.

**It is open.** A node could take no token until its cluster's wait has ended, and status would then need the nodes' secret. A node is not yet told that wait apart from other looks that give no lease.

**The test** is `known_bug_1040_*`.
