# 675. Commands that overlapped, or failed at a write, left a mess

**Found by** tests that fail each write of a command in turn, or run it twice at once. Only the syncs of `init` and `fence` had been tried.

| command | how it showed | cause | fix |
| --- | --- | --- | --- |
| `credentials`, `rotate` | One of two failed half way, and their keys could be mixed. | Both wrote the same drafts, and each deleted the other's. | Each locks the folder. NFS locks no folder, so there they are as before. |
| `leave` | One of several said that no node answers. | Each deleted the node's report as it read it. | Reports are told apart by their time of writing. |
| `leave` | Beside `leave --undo` it said that the notice stands. | It never looked. | It looks at each poll. |
| `backups prune` | A second run left a half-deleted backup for a day. | The manifest went first, so the rest passed for a backup under way. | The manifest goes last. |
| `init` | It succeeded, and left the note of its cluster's id. | The error was dropped. | It fails, and the same command finishes it. |
| `init`, a restore | Killed while it wrote its folder, it could not be run again. Independent testing of restores found that. | Its files counted as use. | The refusal says which files to move away. `31d51e2c` deleted them, and independent testing made it delete those of a used folder that had lost its head: the script (`scripts/salvage/init_rerun.py`). |

**Tests.** `crates/pennyrail/tests/processes/failed_commands.rs` fails each sync, write and change of a name, and kills the command at each sync. `crates/pennyrail/tests/processes/rival_commands.rs` has the races. Both cover `init`, a restore, `fence`, `credentials`, `rotate`, `backups prune` and `leave`. Each row failed one of them before its fix.
A preloaded library missed the archive's changes of names, which are direct system calls, so seccomp fails those.

**Cost.** A second `rotate` waits for the first one's check of the nodes.
