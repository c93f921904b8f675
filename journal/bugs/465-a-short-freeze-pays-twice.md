# 465. A freeze that is shorter than the lease spends a balance twice

**Found by** independent testing of the fix of bug 447, on real processes (`scripts/core/465-466.py`, mode `short`). No release has it.

**How it showed.** Under a lease of 20 s, two machines were frozen for 12 s and the third was paused. The cluster then paid what its replacement had spent.

**Cause.** The fix of bug 342 let a quorum vote that a peer's lead was an error. That of 447 exempted only a peer whose lease had already ended.

**Fix.** The vote is gone. Whatever a peer's clock gains during a lease counts as time. A loan had the same flaw, as a frozen lender excused a clock that it had never heard. It now excuses only what the lender's own clock has gained.

**Cost.** Bug 342 is open again. A node that cannot read the fence, and has heard a clock step ahead, needs a loan from that clock's node.

**Tests.** `a_freeze_that_is_shorter_than_the_lease_*` and `a_frozen_node_that_has_heard_no_right_clock_*` failed without the fix.
