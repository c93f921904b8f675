# 600. A restarted pod stayed empty, and status called it usable

**Found by** independent testing of the Kubernetes recipe, acted out with real processes: the script (`scripts/core/restarted_pod.py`).

**How it showed.** Kubernetes runs `preStop` before a restart for a failed liveness probe too, and keeps the `emptyDir`. The node then stayed empty for good.
Status said that splits and repairs could use it, and named no cure.

**Cause.** The guide assumed that the volume ends whenever the hook runs. The finding `node_idle` did not look at a node's drain.

**Fix.** Status has a finding of its own for such a node, `node_drained`, which names `leave --undo`. The guide says to give such a pod no liveness probe.
The node is right to stay empty, since [promise 32](../../docs/concepts/guarantees.md) has said that its disk may be destroyed. So the tester's script, which plays the probe's restart, still shows that part.

**Test.** `a_node_that_has_left_is_not_called_usable`.

**Cost.** Kubernetes does not restart such a pod if it hangs. Its replicas are replaced as after any failure.

**What was tried.** To undo the notice at each start was not advised: outside Kubernetes, a supervisor may restart a node between `leave` and the disk's end.

## Two reports that were left as they are

- One caller with a fast clock makes status critical. Its payments are indeed refused, and nodes cannot tell that from a ledger whose own clocks are behind.
- `clear-cap` needs several tries on an account that is credited 500 times a second. It says so, and changes nothing. Its order names a sequence number so that a late copy forgets no later payment.
