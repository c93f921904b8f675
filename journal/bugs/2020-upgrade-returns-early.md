# 2020. `upgrade` returned before every node had the format

**Found by** independent testing of the operator's tools, on `0765af22`. It broke promise 18. **Fixed.**

**How it showed.** For about 0.1 s after the command had succeeded, other shards' nodes acted in format 5. A token that was made then was told balances for good.

**Cause.** The command waited only for the first shard's entry. And the library widened a new token if the one node that it asked was in format 5.

**Fix.** The command returns once every node that is on shows the format, and otherwise fails and names one. The widening went with service in format 5, and the library now refuses to change a token in such a cluster.

**Cost.** The command takes one more survey of the nodes, or a few.

**Test.** `an_upgrade_succeeds_only_once_every_node_writes_the_format`. Without the fix it is a race, and it was not seen to fail.
