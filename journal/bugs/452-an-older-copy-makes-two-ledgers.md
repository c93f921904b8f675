# 452. A restore from a copy that is older than a new fence left two ledgers

**Found by** independent testing of the fix of 403, which caused it. No release has it.

**How it showed.** A place came back after `--old-place-gone`. A restore from an earlier copy closed it and waited out the lease, while the old nodes served on. Both clusters paid the same 100.

**Cause.** A node went over to the archive's new link, and left nothing at the old place that led there.

**Fix.** A node no longer leaves a place by itself. It copies the archive's next link there, and follows that like any move. The link is created only if it is absent, so either a restore follows it too, or the restore's closing link wins and stops the node.
To watch both places lost on paper: a node would have to remember the old one across restarts, and a restore at each would succeed.

**Test.** `a_restore_from_a_copy_that_is_older_than_a_new_fence_stops_the_nodes`, which fails without the fix, and `returned_place.py` in `scripts/fence`.

**Cost.** One write at the old place.

**What is left.** A node stays at the old place, as in `158f405f`, if it cannot write there, or if that place has a link which never reached the archive. A place that comes back when no node reads it any more gets no link. These are cases of [400](400-a-false-declaration.md).
