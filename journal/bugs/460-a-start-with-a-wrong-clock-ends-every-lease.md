# 460. A node that starts with its clock ahead ends every lease

**Moved to [the fault model](../../docs/concepts/fault-model.md#what-no-design-can-cover),** since no node can tell it from a run without the fault. Its expected failures now [assert the most that is possible](../verification/test-changes-format-6/time.md).

**Test of what is open.** `known_bug_460_*` is expected to fail. It plays the reboot.

The rest is as it stood before.

**Found by** the author of the fix of bug 447, whose price it is. `158f405f` has it too.

**How it shows.** While the fence cannot be read, one node restarts an hour ahead, and all stop.

**Cause.** To the others that is just like a freeze of their own while it was down.

**Fixed for a restart.** The witness keeps the clocks of the node's first start in this boot, so the node knows its step, and [that is excused](342-one-clock-ends-every-lease.md). `a_node_that_restarts_with_its_clock_ahead_*` failed without it.

**After a reboot there is no fix.** A machine that boots an hour ahead shows the others just what a right one does after they were frozen for an hour. Promise 16 wants the first served, and promise 23 forbids the second. `known_bug_460_*` is expected to fail.

**The restart is open again,** since the vote that excused it [paid twice](562-the-vote-on-a-step-pays-twice.md).
