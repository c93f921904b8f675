# 86. A folder that was unmounted during a write swallowed a file of history

**Found by** a tester of the clients and connectors.

**How it showed.** The archive was a shared folder, which was unmounted lazily for a moment, as one that hangs would be. A file of history was written beneath the mount point, the shard forgot its records, and
the share then hid the file. Statements and retries failed for good, an analyst missed 2,057 confirmed debits, and status said that all was well. With 5 ms for each open, the first unmount did it.

**Cause.** The archive read `cluster` by its path, and then wrote by path, making any folders that were missing. Nothing tied the two to one file system. Marks, revocations, backups and fences were written in the same way.
Lists and reads had the same gap: an empty list of marks could hide a rollback, and a fence that was not found let a restore take a replaced cluster for the live one.

**Fix.** A folder is no longer reached through the `object_store` crate. Each request in `crates/archive/src/folder.rs` opens the folder once, reads `cluster` relative to that descriptor, and does all else relative to it too.
So every request either fails or is answered by the cluster's archive, however the steps of an operation fall between unmounts.
A write that finds its file there already now syncs the folder too, and every write syncs the folders above it, since an earlier attempt may have failed before it did.

| option | why not |
| --- | --- |
| Check again after the write | The share may be back by then |
| Compare the device's number before and after | The same |
| Tell operators to make the mount point read-only | It stops the writes, but not an empty list |

**Tests.** `crates/archive/tests/stores/unmounts.rs` takes the folder away before each step of eight operations, and puts it back before each later one. All eight fail without the fix. `a_request_keeps_to_the_folder_that_it_has_checked` takes it away
within one request. They exchange two folders, and need no root. The added syncs have no test, since nothing here can cut the power of an archive.

**Cost.** Each request to a folder opens and reads `cluster` once more, and each write syncs one or two more folders. While a restored cluster's parent archive is unmounted, files of older ancestors cannot be read either.
A backup's parts now need hard links, as history always did. No format has changed.

**What was tried to break it.** The first case was run again with real mounts. No real NFS server was tried. A tester of this fix then found two faults.

| attack | fix | test, in `crates/archive/tests/stores/disasters.rs` |
| --- | --- | --- |
| `--archive` was a symbolic link, which was pointed at the successor's folder for a restore. Old nodes that still ran followed it, missed their fence, and a balance was spent twice. The fix had brought this | Links are resolved once, as they were before | `a_running_node_sees_its_fence_though_*` |
| A rehearsal took a successor's unmounted archive for a deleted one, and revived a token that was revoked there | A fence that leads to no archive fails a rehearsal, before it writes anything, as it does a replacement | `a_successor_that_is_unmounted_*` |

Both tests fail without their fixes. The second costs this: a rehearsal from a replaced cluster's archive needs the successor's too, or the fence must be edited or deleted.

**What was tried to break it.** On real processes, 78,000 payments and 580 backups met 65 power cuts of an ext4 or XFS archive, 215 lazy unmounts, a full or read-only share, nodes of different users and a node of the last release, and nothing was lost or written beneath the mount point.
Rival restores during unmounts left one cluster unfenced, and the two faults above no longer show. With a limit of 256 open files a flood of connections stopped no node, but with 128 it did, as it did before this fix: that is [bug 106](106-connections-stop-a-node.md).

On real processes, two rehearsals were refused while their successor's folder was away, and a node that started without its archive's folder took a backup once that was back. The link that is pointed elsewhere was checked only by reading.

**A copy beneath the mount point** has the cluster's `cluster`, and was still taken for the archive. The file `original` now holds the number of its own inode. A folder in which it does not fit takes no history, backup or revocation, and gives no marks,
until `fence --move-to` adopts it, which also syncs it. The test is `a_copy_at_the_archives_path_takes_no_history_until_the_operator_has_moved_the_fence`. It costs one small read for each write, and one command after a move.

**What is left.** A clone of the whole volume keeps its inodes, and a copy from before `original` was written has none. Neither can be told from the archive. Files that an earlier release hid there must be moved by hand.
