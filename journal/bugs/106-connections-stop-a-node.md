# 106. Under a low limit on open files, a crowd of connections stopped nodes

**Found by** a tester of the fix for [bug 86](86-an-unmount-swallows-history.md), on real processes.

**How it showed.** Three nodes could open 128 files each, and met a flood at both ports, in which the HTTP callers had a token. Two stopped within 20 s, because "a write to the data folder failed" (G13).
Strangers alone used up the files of a node in a cluster of 24, though none stopped in those 25 s.

**The causes.** A node kept a quarter of its limit from incoming connections. That was 32, and it needs about 35 before it has a link to any other node. Its HTTP thread's connections to other nodes, and the files that it reads
or is deleting, were counted nowhere. And a log that could not open its next segment took that for a failed disk.

**The fix.** No count can foresee every use, so `crates/disk/src/directory.rs` now waits while no descriptor is free. The node sees a slow disk, and goes on once a connection has closed.
So that it seldom must, `crates/server/src/net/fd_budget.rs` keeps at least 64, or half of a lower limit.

**The tests** are `callers_with_tokens_leave_the_files_that_the_log_needs` in `crates/pennyrail/tests/processes/sockets.rs`, and `a_node_that_can_open_no_file_waits_until_it_can` in `crates/pennyrail/tests/processes/disks.rs`.
Each fails without the fix. In the first case no node stops now, and none has more than 102 files open. The strangers left 4 free.

**What it cost.** Under a limit below 256 a node takes fewer connections: at 128, 48 clients where it took 80. One whose files stay used up stalls as on a hung disk, where it used to exit.

**What was tried to break it.** Another tester starved nodes of file descriptors 24 times under splits, backups and 6,835 payments, and flooded them at limits of 96 and 128. No node exited, and SIGTERM still worked.
