# 925. `fence --lease` as root ended the lease

**Found by** ordinary use of `7e23de0a`, with a umask of 027. Nodes could not read the new link.

**Cause.** A new file in an archive's folder had its writer's owner and umask.

**Fix.** What another user makes there is given the folder's owner and group, or else the rights that the folder gives to others. A new folder for the fence is given the archive's. To copy the folder's mode always would have let a node with a strict umask publish its history.

**Test.** `what_root_writes_belongs_to_the_owner_of_the_archive`, which checks nothing unless root runs it. No test has a writer that is neither root nor the owner.
