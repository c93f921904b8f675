# 1040. A replacement that still waits shows its status to a token that was revoked late

**Found by** replacing three nodes of `7e23de0a` from a copy of their archive, revoking a token at them after the restore, and taking their fence away.

| the new nodes | status | tokens and the audit | once the fence is back |
| --- | --- | --- | --- |
| `7e23de0a` | 200 | 503 | 401 |
| `33fabe64`, whose wait did not need the old places | 200 | **served** | **200** |
| `42a796b8` | 200 | 503 | 401 |

**Cause.** Status needs no lease, and a replacement may learn of such a revocation only at the end of its wait. Promise 19 says that a node which may have missed one takes no token.

**The fix.** A node of a restored cluster takes no token until its first lease, which comes with the last revocations. It logs that it has had one, so a later run takes tokens though the fence is away.
Two ways round were found by reading, and closed (`a_replacements_first_lease_comes_only_with_the_revocations`). A lease was borrowed a round trip before its lender's revocations came. And one was recalled from the witness after a crash that had lost them from the log.

**What it cost.** During the wait, status needs the nodes' secret. A cluster that an earlier version restored logs nothing until its upgrade, so there a restarted node needs a lease first.

**The test** is `a_replacement_that_still_waits_shows_no_status_to_a_token_that_was_revoked_late`.
