# An attempt to break filler, lost disks and reservations

It was made by a reader who wrote none of them. They are the fixes of bugs [94](../bugs/94-damage-passes-for-a-torn-write.md) and [134](../bugs/134-a-restore-overfills-its-spares.md), and [`trust --lost`](../decisions/lost-disks.md).

## What broke

Each case has a test in the simulator, which failed before its fix.

| case | fix |
| --- | --- |
| A voter that `trust` had no need to tell won the election, and led a given-up disk that was only cut off. | Every packet carries the fates. |
| In format 3 a given-up disk that returned was overwritten. | A fate is sent and logged in forms that format 3 has. |
| An operator's merge took a node with a limit of 500 accounts to 800. | The receiver takes no parcel while a voter's node is full. |

The last fix at first took a node without replicas for full, which delayed splits by a tick. Four scripts showed that.

## What held

Three real nodes were founded by 0.1.0, upgraded, and left in format 3. After a power cut and `trust --lost`, one went back to 0.1.0, opened its log, and made a quorum. Both survivors then restarted on this build,
and the given-up node stopped when it returned. An empty node of 0.1.0 joined at its address.

Filler was not attacked beyond its own tests. `trust` with joint rosters was only read.

## What remains

A node that runs 0.1.0 protects no disk. By reading, a full node whose shard has grown by over an eighth during its reboot is invited again and again, if no other node has room.

## The changed tests

| test | verdict |
| --- | --- |
| `a_full_node_gets_all_its_replicas_back_*`, counted from the node's starting size | Weaker. The node started with 1,202 accounts for a limit of 800, and the 400 that it then shed could hide four copies at once. The accounts are now opened after the splits, and the bound is an absolute 933. |
| `broken_logs.rs`, without the signs in earlier releases' segments | Stricter, since every such log counts as broken. Only the list of cases was compared. |
| Three scripts moved to `beyond-the-fault-model` | Unchanged, and they must fail at the second payment. |
| `it_names_a_log_that_ended_in_a_broken_record_*` | It tests the command's rule, and no longer the node's. The scripts hold the node's, since their operator tells each node regardless. |
| `only_the_nodes_secret_trusts_an_old_folder_*` | Stricter than the two that it replaces: a valid token is refused too. |
| `restores.rs`, with a limit on accounts | As strict: the bound is the node's limit. |
