# 822. A pause of all nodes without the store stops the ledger

**Reads are fixed.** One that has waited 600 ms for a date gets an entry with none. Its test is now an ordinary one. The wait of payments is in the fault model.

**Test of what is open.** `known_bug_822_*` is expected to fail. It plays the wait of a payment after a pause.

The rest is as it stood before.

**Open in part:** payments and reads still wait beside a store that hangs.

**Found by** independent testing on real processes (`scripts/stand-ins/pause_without_archive.py`). `158f405f` does not have it.

**How it showed.** The fence's bucket answered 503, and all nodes were paused for 3 s. Payments and reads then got 503 for over 20 s, though every clock was right.

**Cause.** Such a pause looks like a leap of every clock, so the check of the clocks waits until a look at the fence ends. A look retries a bucket's errors for 20 s on each way to the fence, and longer each time. The simulator's look fails at once, so no script showed it. Reads ride on entries, and waited too.

**Fix.** Once a look has lasted half a second, the fence's thread sends the bucket a prompt request. While those are refused, it tells the node the time in each refusal, or that there is none.

**What lost.** In `e61c37fc` a node that had waited half a second for a look called its clocks tied, so that reads went on. That caused bug 824. It is also the likely cause of 33 openings and freezes that were dated up to 7 s early, with right clocks and an unreliable store, in [the last check](../verification/the-last-check.md). So it was undone.

**Test.** `payments_go_on_after_a_pause_of_every_node_while_the_bucket_refuses_requests` failed without the fix, though only once its bucket sent a `Date`. `known_bug_822_*` shows what is left.

**Cost.** One more request beside a slow look, and a few each second from each node to a bucket that refuses.
The probe keeps a drill's `skew_ms` as it was when the look began, so a drill that changes it during refusals gets a wider reading of the store's clock.

**What was tried against it.** The tester's script waited 1.5 s at most in eight runs. In a ninth the cluster did not start, on a busy machine, and that was not traced.

**What is left.** A store that hangs looks like a slow one, which may yet refute a leap. To date entries without it would break promise 30, so we did not try that.

**The last fix.** A look waited for each of its three ways in turn. They now [run side by side](../decisions/fence-in-simulation.md), which leaves the one look that the fault model argues for. The test is `three_ways_to_the_fence_that_hang_cost_one_wait`.
