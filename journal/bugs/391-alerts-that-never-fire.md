# 391. Two alerts never fire, and one fires for a drained node

**Found by** independent testing by the guides, with Prometheus 2.42, on `158f405f`.

| how it showed | cause | fix |
| --- | --- | --- |
| `PaymentsRefused` was never pending at 800 refusals a second. | The guide's configuration scrapes once a minute, so `rate(...[1m])` had one sample. The rule's own test had samples on both ends of that minute. | It falls back on the last two samples. It covers ten reasons, where it had three. |
| `DisksAwaitTrust` was never pending after a power cut, and `NodeDead` named nodes that ran. | With no majority anywhere, no node can check a token, so every scrape gets 503. | It also fires when every scrape fails, and says so. `NodeDead` is then silent. |
| `NodeDead` fired for a node that was drained and stopped between two scrapes. It also ended after an hour. | Only the node's own last scrape was asked. | The first shard's leader lists the nodes that are expected. It looks back for a day. |

Three critical findings had no alert, and now have `ArchiveFileLost`, `OutOfMemory` and `ShardsUnreached`.

**Cost.** One series for each node, on one node. `DisksAwaitTrust` also fires if every machine is off, or Prometheus's token is revoked. While the first shard has no leader, a drained node may be named as before.

**What lost.** None was built. A `scrape_interval` in the guide would not help a Prometheus that exists already. A rate over five minutes would page for one burst.
A page of metrics for a token that cannot be checked would tell waiting nodes from dead ones, but a revoked token is promised nothing. So would the nodes' secret as Prometheus's token, which can pay from a reserve.

**Tests.** `each_alert_fires_on_its_condition` runs `promtool`, which CI had never done. `prometheus_tells_a_dead_node_from_a_removed_one_and_from_one_that_cannot_check_its_token` has a real Prometheus scrape a secured cluster with the guide's configuration.
