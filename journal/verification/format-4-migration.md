# The attempt to break the migration of old folders

It covers [the decision](../decisions/old-formats.md) and [bug 143](../bugs/143-an-old-folder-is-refused.md), and was not made by their author. Nothing broke.

## What was tried

In each run the real `c61c1d0` founded the cluster, split it, paid, archived and took a backup. The cluster was then killed, started by this build, and upgraded.
Each run ended with a retry of every payment, a comparison of every balance with the callers' sums, an audit, and `backups check` on the backups of both programs.

| case | result |
| --- | --- |
| Certificates made by `c61c1d0`, with the archive in a versioned bucket on MinIO | Whole. |
| A torn last write on all three nodes, which had also lost their witnesses: 20 bytes, a sector, and a block after a gap | Each node dropped the broken record and said so. They served without `trust`. |
| A released node starts on this build while its cluster runs in format 2 | It is refused, and the cluster goes on. |
| Released nodes sleep through the migration and the upgrade | Status names them. The old program stops by name. On this build they take replicas. |
| A voter sleeps in format 2 and is removed, and its cluster goes on to format 4 | The old program stops by name. This build raises the folder and drops its replicas. An older copy of that folder is set aside. |
| An empty node of this build joins a cluster that runs in format 2 | It stops by name, and no old node does. |

The author's runs of a migration under load, and of nodes that swap between `7ef9068b` and this build, passed once more after the change to the timing of holds.

## The changed tests

| change | verdict |
| --- | --- |
| The tests of bugs 36, 97 and 122 and of an opening "before the upgrade" are deleted. | Right. They need a cluster that runs in format 2, and their twins for later formats remain. |
| The tests of bugs 73, 98 and 135 and of older distributors are deleted. | Right. They play callers that are unsupported. |
| `a_node_can_go_back_*` does not expect an old folder to be refused. | Right. That was the bug, and the new test also compares the folder's bytes. |
| `assert_refuses_to_run` has a time limit. | As strict, since it still demands the message. |
| `samples.rs` uses this build's formats, and the simulator excuses no opener by format. | Stricter. |
