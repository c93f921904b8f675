# 2560, 2561 and 2565. `restart-pods` deleted pods that the ledger needed

**Found by** independent testing of the chart, with Helm, a stand-in for Kubernetes and real nodes. All came from [the fix of 2057](2057-the-chart-restarts-a-second-pod.md).

| bug | how it showed |
| --- | --- |
| 2560 | `helm install --wait` does not wait for an `OnDelete` set. So the guide's next two commands replaced the first pod before it had its image, with one that founds nothing. |
| 2561 | Without persistent volumes, the containers of two zones were waiting for their restart. The script deleted those pods, and with them most copies of each shard. |
| 2565 | Without persistent volumes, and with `--without-archive`, the store refused the new key too. No new pod could join, and the script went on to the next, until it reached those with the replicas. |

**Cause.** The script took a pod that runs no node for one that can be deleted at no cost. And for some seconds status shows a node that has left as idle, so its successor seemed to have joined.

**Fix.** It asks another pod's status first. A pod whose folder ends with it goes only if every shard serves with all its copies, and none is there. A first pod that has never run gives way to one that founds nothing only if there is a cluster. And it evicts only pods that run, since no budget protects a pending one. With `--without-archive`, each new pod must itself show a cluster.

**Tests.** `deploy/rehearse.py` has all three cases, for the two tests of `chart.rs` that run it.

**Cost.** Without persistent volumes, the script waits for ever for a pod that cannot start while the ledger counts on it, and for a first install with a wrong image. The operator must then decide, and delete them. No kubelet has run this.
