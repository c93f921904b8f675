# 53. A node that was relayed to itself panicked

**Found by** a second reader of the fix of bug 18.

**How it showed.** On busy cores, `a_node_that_is_passed_off_as_another_does_not_confirm_for_it` failed in 22 runs of 24. Its relay, which has no key, passes a dead node's connections to a live one. The live node panicked with `min <= max`.

**The cause.** That node dialled the dead one's address, reached itself, and took its own packet for a peer's. Since the fix for [bug 6](06-holds-expire-early.md), it then had four clocks for three nodes, and the bounds
on their median crossed. Its own clock also counted twice towards a quorum. No release had the bug.

**The fix.** A node drops a packet that comes from its own address. Its messages to itself never leave it, so no honest packet does.

**The test.** `a_node_that_is_sent_its_own_packet_does_not_count_its_clock_twice`, in `crates/node/src/time/mod.rs`.

**What it cost.** Nothing.

**What was tried to break it.** A second reader looked for other ways to more clocks than nodes, by reading, and found none. Only nodes of the census vote, once each, and a node is always in its own census, even when it is
removed or released. A packet bears the name that its sender gave, so a relay or another spelling of an address makes no second voter. The rule on machines only widens the bounds. A poll counts its answers in the same way.
