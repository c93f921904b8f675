# 49. The overlay hid a cut link

**Found by** a developer, by reading.

With over 12 nodes and the link between two leaders cut, a backlog of receipts never settled, and a merge never ended. Large calls go direct, while small ones crossed the overlay and made the other node seem well.
Since `d96b85a`, a node sends a lost call through another replica. Each large delivery still tries the dead link first. [The full entry](../verification/bugs.md#the-overlay-hid-a-cut-link) has the figures.

**Tests.** `a_backlog_of_receipts_goes_around_a_cut_link_that_the_overlay_hides` and the same for a merge, in `crates/sim/tests/growth.rs`.

**What was tried to break it.** On 16 nodes, the leaders' link was cut one way or the other, the sender was cut from two or all three of the other shard's nodes, and that shard's leader from all of the sender's.
One case broke it: with the sender cut from all three, a backlog had not settled after 30 s. A lost call may now go through a node outside the shard, and six such backlogs settled within half a second.
The test is `a_backlog_of_receipts_goes_around_a_cut_from_a_whole_shard`. Under that cut a merge is aborted after 5 s, before its seal.

**A neighbour that was seldom needed.** `receipts_go_around_a_node_that_stops_forwarding` failed under 3 seeds of 12. A node probed only the neighbours through which it was forwarding, so one that first needed a stopped node much later lost a receipt there,
which then waited 150 ms for its retry. A node that uses the overlay now probes all of its neighbours five times a second, and 18 seeds passed. The test is `a_node_that_stops_forwarding_is_known_even_to_neighbours_that_seldom_need_it`.
