# 175. A hold that was opened while all clocks were ahead blocks its payer

It cost time, and came with [counted time](../decisions/counting-time.md).

**How it showed.** Three fresh seeds of 3,700 ended as stuck on `3a74338b`: `sim trace 7001403`, and 7000050 and 7000127 with `--faults upgrade`. Each has the fault `TimeServer`.
In the two that were read, every clock was hours or years ahead, a hold of a second or two was opened, and the clocks were set right. Its capture, or a payment from its account, then got "try again" for all 30 s of the calm.

**The cause.** After a step back the nodes keep the old time for ten minutes. It made the hold overdue, but expiry also waited for the wall clocks, so the hold was neither usable nor closed.

| option | verdict |
| --- | --- |
| A hold is overdue only by the wall clocks. | If the step is the fault, an overdue hold is captured, and gets payments rejected for good. |
| Holds always expire by the kept time. | A count that ran fast while the other nodes were down is inherited by them, and looks like a step back. It would close holds early. |
| They expire by it at a node whose own last confirmed date, or log, is ahead of the clocks, once a peer shows that time too. Any other node gives the hold a timer. | Chosen. Either way the hold has had its lifetime, and the time that dates entries has passed its `expires_at`. |

**What is left.** If every node restarts as the clocks go back, none vouches for the old time. A dated hold no longer has its lifetime, so its timer counts from its key's date. The payer waits for that, or ten minutes at most.

A hold that has most of its lifetime left on a timer can also be overdue by the kept time. It may not be closed early, nor get a payment rejected, so its payer waits. The simulator calls that stuck.
It did so in one of 5,000 `passing` seeds (8801990, where nodes started with clocks a year ahead) and one of 200 of `fence` (8700139, which seems to restore such a hold), both on `6ab21116`.

**The tests** are in `crates/sim/tests/suite/hold_clocks/steps_back.rs`.
