# 460. A node that starts with its clock ahead ends every lease

**Found by** the author of the fix of bug 447, whose price it is. `158f405f` has it too.

**How it shows.** While the fence cannot be read, one node restarts an hour ahead, and all stop.

**Cause.** To the others that is just like a freeze of their own while it was down.

**Open.** After a reboot nothing can tell. After a mere restart, the lease in the witness could.

**Test.** `known_bug_460_*` is expected to fail.
