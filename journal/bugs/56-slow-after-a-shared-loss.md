# 56. A node called itself slow after a loss that all had shared

**How it showed.** The script `slow/equally-slow` had an election under 1 seed of 60, and as often on `c61c1d0`. It came a second after the loss had ended.

**The cause.** A node learns of loss on the way in from its peers' probes, and kept the last one's count for a second. Peers stop probing when their loss ends, so those counts stayed at their worst while the peers' own figures fell.

**The fix.** A count is dropped once its peer writes without probing.

**The test** is `a_peer_that_has_stopped_probing_tells_of_no_more_loss`, in `crates/placement/src/health.rs`. The script is unchanged, and passed under all of 200 seeds.

**What it cost.** Nothing that was measured.
