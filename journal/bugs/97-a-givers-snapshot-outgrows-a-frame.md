# 97. A giver's snapshot can outgrow a frame

**Found by** a tester, from reading the code. It is open.

**How it shows.** In the simulator a split's receiver is paused, and 44,000 payments with seven fees and a reference of 64 bytes are made in 2 s among the moving keys. One of the giver's followers is away meanwhile, and the other dies as it returns.
The leader then sends a last slice of 72 MB. No node reads a frame of over 64 MiB. The simulator's links have no such limit, so the test measures the frame, and what follows from that was not run on real processes.

**Cause.** A snapshot's last slice holds the shard's state whole, and a giver's state includes its parcels and its backlog. The backlog is limited to 1.3 million changes, and not in bytes. Such a payment makes about 27 changes, of 1.6 KB in all.

**How long it lasts.** A giver with a majority aborts the handoff once its receiver has been silent for 5 s, and its next snapshot is small. So a repair is only delayed. But a giver that needs the snapshot for its majority cannot commit the abort,
and does not serve until its other voter returns. A handoff is sealed only with a quarter of that backlog at most, which is about 20 MB of such payments. Other workloads were not measured.

**What a fix needs.** None was built. The parcels and the backlog could go in slices of their own, which is a change of format. Or a leader could limit them in bytes, which must allow for the entries that it has not applied yet, and must not abort
the large splits that succeed today.

**Test.** `known_bug_97_a_givers_snapshot_fits_in_frames`, in `crates/sim/tests/catching_up.rs`, is expected to fail.
