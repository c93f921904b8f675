# 49. The overlay hid a cut link

With over 12 nodes and the link between two leaders cut, a backlog of receipts never settled, and a merge never ended. Large calls go direct, while small ones crossed the overlay and made the other node seem well.
Since `d96b85a`, a node sends a lost call through another replica. Each large delivery still tries the dead link first. [The full entry](../verification/bugs.md#the-overlay-hid-a-cut-link) has the figures.

**Tests.** `a_backlog_of_receipts_goes_around_a_cut_link_that_the_overlay_hides` and the same for a merge, in `crates/sim/tests/growth.rs`. A second reader read the fix, and found no fault.
