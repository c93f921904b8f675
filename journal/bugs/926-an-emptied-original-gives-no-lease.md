# 926. A folder whose inodes change gave no lease, even by the guide

**Found by** ordinary use of `7e23de0a`, and seen on sshfs.

**Cause.** Emptying `original` turned off the archive's check, but the fence's link still named an inode.

**Fix.** Such a folder passes for the fence if it is at the link's address. At any other it is still a copy.

**Test.** `a_folder_whose_inodes_change_stays_the_fence_once_its_check_is_turned_off`.
