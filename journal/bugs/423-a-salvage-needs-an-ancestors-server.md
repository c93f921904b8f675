# 423. A salvage halts, and cannot finish while an ancestor's server is down

**Found by** independent testing of the fix of bug 307, 2 times of 2.

**Cause.** After the halt it followed the backup's links into the ancestor. It passed over the errors of an absent folder, but not those of a silent server.

**Fix.** That walk opens only the cluster's own files, since an ancestor's lead to none of those. A look-up that cannot read an ancestor's file, for any reason, names it and goes on. It costs one more listing.

**The test** is `the_files_beyond_a_backup_are_found_without_the_ancestors`. The first script is `salvage_halts_without_the_ancestors_server.py` in `scripts/salvage`.
