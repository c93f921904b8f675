# 56. A node called itself slow after a loss that all had shared

**Found by** a developer, in the simulator.

**How it showed.** The script `slow/equally-slow` had an election under 1 seed of 60, and as often on `c61c1d0`. It came a second after the loss had ended.

**The cause.** A node learns of loss on the way in from its peers' probes, and kept the last one's count for a second. Peers stop probing when their loss ends, so those counts stayed at their worst while the peers' own figures fell.

**The fix.** A count is dropped once its peer writes without probing.

**The test** is `a_peer_that_has_stopped_probing_tells_of_no_more_loss`, in `crates/placement/src/health.rs`. The script is unchanged, and passed under all of 200 seeds.

**What it cost.** Nothing that was measured.

**What was tried to break it.** All of three or six nodes lost 3% or 10% of their packets, once or twice. Without TCP's stalls no node was ever named. With them there were two holes.

- Of six nodes, one was still named after the loss had ended, under 11 seeds of 100. Now no node is found slow for loss from 0.4 to 2 s after it last lost a packet, which leaves 2 of 100.
  The test is `a_node_is_not_slow_for_a_shared_loss_that_its_peers_have_forgotten_first`. Ending that at 1 s left all 11.
- When a shared loss of 10% lasted 3 s and came back within 1.5 s, a node was named under 63 seeds of 200. A node that has probed for 2 s now remembers its median peer's figure for 4 s, and is judged against the worst of those.
  No node was then named in the second spell, under 800 seeds, and one was in the first. The test is `no_node_is_slow_when_a_loss_that_all_share_soon_recurs`. A node that is alone in its loss just after a shared one is named up to 4 s later.

**What is left.** A loss of only 1.5 s is not remembered, and when it soon recurs a node is named under 19 seeds of 120. That costs a handover and a short probation. Remembering from 1 s on left none,
but a leader that was alone in its loss then took over 3 s to give way under at least 10 seeds of 600, where none does. That was not kept. The test is `known_bug_56_*`, in `crates/sim/tests/placement.rs`.
