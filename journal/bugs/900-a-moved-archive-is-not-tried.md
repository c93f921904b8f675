# 900. Two ledgers paid one balance, at a store that was never tried

**Found by** ordinary use of `7e23de0a`. The archive was copied to a store that ignores `If-None-Match`, and `fence --move-to` took it. Two restores at once both closed the fence.

**Cause.** Only a place without a claim was tested, and a copy brings its claim along.

**Fix.** `crates/archive/src/fitness.rs` is called at every way in: a claim, both places of a move, the place that orders restores, a salvage, each new link, and a node's first write of each run. Commands also check that an object that was absent can be read once it is written, since a cached 404 would make a closed fence look open.
A fence can still be moved away from a store that has turned out unfit.

The old test wrote the same two bodies each time, so a copy of a probe that a bad store had overwritten would have failed a good store. The bodies are random now.

The first version of the node's test wrote its probe before it had checked whose place that was. The walk `recover` caught it, since the probe made a bucket that had been taken away.

**Not tested:** that the condition holds between writes that overlap. A test could only fail to show that.

**Cost.** Six small requests for each place in a command, and three at a node's start, which its first log mark may wait for. Folders need none.

**Tests.** `crates/archive/tests/stores/unconditional.rs` and `crates/pennyrail/tests/processes/unfit_stores.rs`.
