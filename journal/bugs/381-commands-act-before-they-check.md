# 381. Commands acted before they had checked

**Found by** independent testing of the commands' order of steps.

**How it showed.** A restore ended the live cluster, and then could not write its folder. `init` with a wrong `--fence` kept the archive, so the mended command was refused. `fence --lease 7d --move-to WRONG` failed, and had changed the lease.

**Cause.** Each command tried a place only when it came to use it.

**Fix.** `init` and a restore first write and sync a trial file in the data folder, and try the fence's place before they claim anything. `fence` makes one link of all its changes. An error after the old fence may have been closed says so, and names the way on.

**Test.** `a_restore_that_cannot_write_its_folder_leaves_the_fence_open`, `a_wrong_place_for_the_fence_is_refused_before_anything_is_claimed` and `a_change_with_a_wrong_place_changes_nothing`. The first two fail on `158f405f`, and none of the three first cases shows any more.

**Cost.** One more write and sync in each place.
