# 1786. A second or wiped follower never becomes a node

**Found by** an attack on real processes. No release had it.

**How it shows.** After a wipe the first machine's command asked for an empty archive. Three followers of one copy passed `status`, and a switch-over then left the new cluster with one node.

**Cause.** A follower knew nothing of any other, or of a promotion that was over.

**Fixed.** One that starts after the promotion runs as an empty node. One that finds another's report in its copy warns, and refuses to be promoted.

**Test.** `a_second_standby_of_one_copy_is_refused_and_joins_as_a_node_after_the_promotion`.
