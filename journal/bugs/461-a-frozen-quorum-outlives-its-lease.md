# 461. A quorum that was frozen with all its clocks outlives its lease

**Moved to [the fault model](../../docs/concepts/fault-model.md#what-no-design-can-cover),** since no node can tell it from a run without the fault. Its expected failures now [assert the most that is possible](../verification/test-changes-format-6/time.md).

The rest is as it stood before.

**Found by** an independent reading of the known limits. The fault model assumes that it does not happen.

**How it shows.** Every node in reach is frozen past the lease, and wakes without the fence. The cluster answers, though it may have been replaced.

**Cause.** No uptime in reach has seen the time pass.

**It has no fix.** In both of these runs the fence goes out of reach just after a look.

1. A second later a call comes. Promise 16 wants it answered, since the lease has 15 minutes left.
2. Every machine is frozen for an hour, and the cluster is replaced. A second after they wake, the same call comes. Promise 23 forbids the answer.

Each node has the same memory, disk, clocks and packets in both, so no format or protocol can part them. Nor can the replacement wait it out: to it, frozen machines are just like destroyed ones, which it must replace (promise 22). Only giving up promise 16 would end it, with a look at the fence before every answer.

**If the fence can be read,** the cluster stops at its next look, within 30 s. The first key from after the waking now causes that look at once. A look before every payment [was tried](178-a-slow-answer-upholds-an-old-date.md#a-key-is-a-clock-too).

**A fix of [bug 342](342-one-clock-ends-every-lease.md) widened it,** and was undone. So one wall clock that is set right stops the quorum.

| witness that might part the two runs | why it does not |
| --- | --- |
| The caller's clock | A fresh key carries it, and already counts. A read, or the retry of a key from before the freeze, carries none over HTTP, and the caller may have been frozen too. |
| A hypervisor's generation id, or the hardware's clock | A plain pause changes no id, and a clock that has run on is not this case. |
| A shorter lease | The same two runs exist for any length. |

**Test.** `known_bug_461_*` is expected to fail.
