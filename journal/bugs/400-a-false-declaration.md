# 400. A false declaration leaves two live ledgers

**Found by** a reading of the project's own assumptions, as K2.

**How it showed.** A restore with `--stopped` served at once, while the old nodes ran and held leases.

**Cause.** Nothing checked the operator's word.

**Fix.** A restore, and `fence --stopped`, call the roll at the old fence. [The decision](../decisions/checking-declarations.md) has the options.

**Test.** `a_cluster_whose_node_runs_cannot_be_declared_stopped`.

**Cost.** A declaration takes 4 s. Each node reads one more small object every 2 s.

**What is left.** A node that is paused, or cut off from its fence, cannot answer: `known_bug_400_*`. The decision says why no check can find it.
