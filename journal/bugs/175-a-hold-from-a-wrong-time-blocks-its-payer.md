# 175. A hold that was opened while all clocks were ahead blocks its payer

**Open.** It costs time, and came with [counted time](../decisions/counting-time.md).

**How it showed.** Three fresh seeds of 3,700 ended as stuck on `3a74338b`: `sim trace 7001403`, and 7000050 and 7000127 with `--faults upgrade`. Each has the fault `TimeServer`.
In the two that were read, every clock was hours or years ahead, a hold of a second or two was opened, and the clocks were set right. Its capture, or a payment from its account, then got "try again" for all 30 s of the calm.

**The likely cause**, by reading. The node keeps the old time for ten minutes after a step back, so `awaits_expiry` takes the hold for overdue. But expiry also needs the wall clocks to pass `expires_at`, and they are far behind it.
So the hold is neither usable nor closed. We have not shown that the wait ends after ten minutes. At 0.1.0 the capture was paid.

**What to try.** Let a hold be overdue only by a time at which it could also be expired. Seeds replay only on that commit, so it needs a script first.
