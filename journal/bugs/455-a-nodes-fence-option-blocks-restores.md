# 455. A node's wrong `--fence` blocked restores

**Found by** independent testing of the fix of [382](382-a-fence-inside-the-archive.md).

**How it showed.** A node with `--fence ARCHIVE/fence` served well. A restore then failed with "Is a directory", and no advice.

**Cause.** The node made the folder as it connected, and a restore recognised only one that was not empty.

**Fix.** A look at the fence makes no folder. A restore names an empty one too, which an earlier version may have left.

**Tests.** `a_node_whose_fence_option_is_wrong_blocks_no_restore` and `a_restore_names_an_empty_folder_that_is_in_its_way`, which fail without the fix, and `hint.py` in `scripts/fence`.

**Cost.** None.
