# 119. A giver's nodes were not ready while a sealed split waited

**Found by** a loop of [bug 91](91-a-split-is-sealed-on-two-copies.md)'s tests on a busy machine, where one failed in 3 runs of 19.

**How it showed.** A split was sealed, its new group was down, and the giver's leader changed. `/readyz` then stayed 503 on the giver's nodes, though the half that it kept had a leader and a majority (promise 9).

**Cause.** The moving half keeps the giver's route from before the seal until the activation, and no later leader updates that. The check asked the leader that it named, and found a follower.

**Fix.** `crates/monitor/src/readiness.rs` judges each group by its latest route alone.

**Test.** `a_givers_nodes_are_ready_after_its_leader_has_changed_during_a_sealed_split`, in `crates/pennyrail/tests/processes/isolation.rs`, fails without the fix.
The first case was rerun on `ca0ffdfe`: that test and the two of bug 91 that hold a sealed split passed 20 runs of 20 on busy cores.

**Cost.** None is known.
