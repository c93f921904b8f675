# 32. Once a node's `--machine` changed, one machine could hold a majority

**Found by** the review of `c61c1d0`.

**How it showed.** A voter was restarted with another voter's label. Nothing moved, though a third machine was idle, and the loss of that one machine stopped the shard. A repair could also put a second copy there.

**Cause.** A roster keeps the label of when each replica was made, and placement went by that.

**Fix.** Repairs, moves and copysets go by each node's present record. A follower that shares a machine with another voter is moved, with autoscaling off too. Until then status warns of `shared_machine`.

**Tests.** `nodes/relabelled-voter-moves` and `nodes/repair-goes-by-present-labels`, which fail without the fix. The simulator's last check of every run now goes by present labels too. The first case now ends on three machines.

**Cost.** None. Between the restart and the end of the move, the machine does hold two copies.

**What was tried to break it.** Three of five nodes were given one label under four shards, with autoscaling on. In eight runs the moves ended within 90 s, and none followed in the next 120.
`it_warns_while_one_machine_holds_two_copies` in `crates/pennyrail/tests/processes/status.rs` now covers the finding, where there is nowhere to move to.
