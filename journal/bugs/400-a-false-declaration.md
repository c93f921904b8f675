# 400. A false declaration leaves two live ledgers

**Found by** a reading of the project's own assumptions, as K2.

**How it showed.** A restore with `--stopped` served at once, while the old nodes ran and held leases.

**Cause.** Nothing checked the operator's word.

**Fix.** A restore, and `fence --stopped`, call the roll at the old fence. [The decision](../decisions/checking-declarations.md) has the options.

**Test.** `a_cluster_whose_node_runs_cannot_be_declared_stopped`.

**Cost.** A declaration takes 4 s. Each node reads one more small object every 2 s.

**The second fix.** A node that is paused, or cut off from its fence, cannot answer. That is the likely case: a region is cut off, and is taken for dead. Nodes now list their addresses at the fence, and the word counts only if each address refuses a connection.
Otherwise the restore goes on, and waits for the leases. `--destroyed`, which `fence` now takes too, accepts silence. It costs a planned restore nothing, and 16.5 minutes if a machine is off and only declared stopped. Each look makes two more small reads.
The tests are `a_node_that_is_cut_off_from_its_fence_and_declared_stopped_is_waited_for` and `a_machine_that_does_not_answer_is_waited_for_*`. Both fail without it.

**What no check can find** is in the decision. `known_bug_400_*` shows one such case: the nodes are stopped as declared, and are then started without their fence.

**What was tried against it.** Independent testing found that `--without-fence` tried no address. It now takes the archive's list. The test is `a_node_that_outlives_its_fence_*`.

[671](671-a-stranger-keeps-a-wait-from-ending.md) and [672](672-a-late-declaration-tries-no-address.md) were in that check too.

**Nothing else is left to try.** One design remained for `known_bug_400_*`: a node that starts keeps no lease. But the node sees the same after a restart during an outage of the fence, where the guide promises that a restart keeps a lease, and promise 16 that it serves.
The restore, for its part, sees the same whether or not the node will be started. Only the wait is safe in both, and promise 23 lets the operator waive it.

## The last fix

Promise 23 no longer lets the operator waive the wait: see [the decision](../decisions/always-wait.md), which also has what is left. The expected failure is now `a_node_that_was_declared_stopped_and_is_started_without_its_fence_is_waited_for`, in `crates/pennyrail/tests/processes/declarations.rs`.
