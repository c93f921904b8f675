# 2012. After a switch-over, a rehearsal takes a revoked token

**Found by** independent testing of the standby, on `0765af22`.

**How it showed.** A rehearsal from the old primary's archive answered a token that the new cluster had revoked.

**Cause.** A promotion fences only its copy. The old archive leads to its successor only by the fence's closing link, which nothing followed. A restore from a replica was alike.

**Fix.** The search for revocations follows the chain of any archive that has no `fence` object. A rehearsal's nodes repeat it, and warn until it has succeeded.

**Tests.** `a_rehearsal_knows_what_was_revoked_after_a_promotion`.

**Cost.** A few reads of the fence in each restore and at each start of a node. A fence that hangs costs a restore 10 s.
