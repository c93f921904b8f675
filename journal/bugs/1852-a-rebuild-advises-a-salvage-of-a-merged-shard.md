# 1852. A rebuild advises the salvage of a shard that has merged away

**Found by** three of the four scenes `reboots_*`, on `da12cf7d`. **Fixed.**

A node is killed, and recorded as out. Two shards merge without it. A second node loses its disk, the first returns, and status advises `rebuild --from` both that are left.
That rebuilt the merged shard, but also refused the first node's replica of the shard that had ended. So it exited with 1, and advised a salvage, which stops every shard, though all was well.

**Cause.** The library leaves out a replica whose keys have a later owner, but only if it was refused as late. Crews added the refusal as out, which shows as well that its group went on without it.

**Fix.** Both refusals count. `only_a_replica_that_was_late_or_out_and_whose_keys_have_a_later_owner_is_left_out` failed without it.
