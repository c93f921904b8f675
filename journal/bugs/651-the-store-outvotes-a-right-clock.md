# 651. A clock that one node shares with the store outvotes a right one

**Found by** a comparison of promise 30 and the fault model with those of `158f405f`, which has no such vote. It was listed as a part of bug 446, and shown in the simulator only.

**How it showed.** One node of three is dead, and a second restarts. Meanwhile the third is frozen for a minute, with the store on its machine. It then dated payments a minute early, for as long as the first stayed away.

**Cause.** The store's clock broke a tie for any clock that a node had counted up to, to end the wait of K15. So one clock had two votes.

**Fix.** The store votes only against the node's own wall clock, and only if the node's uptime contradicts that too. The node then counts on from its peer's time, which settles the tie for the peer as well.

**Cost.** K15 is back where there is no uptime to ask: in format 4, and after a reboot. A node that has rebooted beside a dead one waits for `trust` anyway.

**Test.** `one_clock_that_a_node_shares_with_the_store_*` failed without the fix. `one_dead_node_and_one_that_restarts_with_a_wrong_clock_*` is unchanged.
