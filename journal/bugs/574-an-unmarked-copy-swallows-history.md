# 574. A copy from before the upgrade took history beneath a mount point

**Found by** independent testing of restores and the fence.

**How it showed.** The share was away for 12 s, and a backup then failed `check`.

**Cause.** The fix of [86](86-an-unmount-swallows-history.md) marked any folder without `original` as the original.

**Fix.** A node that has seen the mark refuses a folder without one. For a node that starts on the copy, nodes give the archive its first [generation](451-the-old-folder-still-takes-history.md), which the copy lacks, and refuse a folder that is only a copy of the fence.

**Test.** `a_copy_that_was_made_under_an_earlier_version_takes_no_history`, which fails without the fix, and `copy_from_before_the_upgrade.py` in `scripts/fence`.

**Cost.** One more `open` for each request of a folder.

**What was tried against it.** Independent testing got past it with a symbolic link in `--archive`, which the test now has. It also found that a trial on a copy of `up`'s folder took the first generation from the original. So only a fence in a third place gives one. An original with no history or backup yet passes for such a place.
There, if the first upgraded node starts on a stale copy, the true archive is refused until `fence --move-to`, which status now advises. Nothing tells the two folders apart, and a stop that one command ends is better than history in both.

## A second fix, which was undone

We guessed that history tells them apart, since it is never deleted, and built that in `577bad62`. A node that gives the first generation notes what that archive holds: its newest files, their day's count, and its newest backup.
An archive with no generation that has those files, and more, takes the next generation. The copy is then refused, and status names any file that went there. An operator's move ends all such claims.

| option | why not |
| --- | --- |
| A majority of the nodes gives the first generation | Until then the second node to be upgraded could write to a copy. |
| Only the first write of history gives it | Under load that comes in seconds. And in an idle ledger a stale copy could be first. |
| Whichever has more files wins | Old nodes may have written many to a copy beneath their mount point. |

Independent testing broke it: `old_folder_displaces.py` in `scripts/fence`. A node of `158f405f` wrote one file to a wrong folder, while the true archive took 15. Both had outgrown the note, and the wrong one took over. That sends history to the wrong place, which is worse than a stop.
To renew the note, or end it at the holder's first write, only narrows that, since old nodes write to both folders and heed no note.

So in one history the first folder is true and an old node has written to the second, and in the other the second is true and an old node has written there. Both have the same files. Only an operator can say which, and `known_bug_574_*` is expected to fail.

## The last fix

Only an operator can say which, so now nothing else does. With the fence in a third place, a folder that has neither `original` nor a generation takes no history until `fence --move-to` names it, and a node's write no longer marks a folder.
That would have stopped the history of every such cluster at its upgrade from `158f405f`. But that upgrade now goes through `7e23de0a`, whose nodes give the generation. The tests are in `crates/archive/tests/stores/generations.rs`.
