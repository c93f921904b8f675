# 1321. A large cluster's last holds are late by an outage

**Found by** a second reading of the fault model, which listed it as beyond any design.

**How it shows.** Eight holds of 20 s are opened 100 ms apart, and the power then fails for 30 s. Among 3 or 7 nodes all have ended 3 s after it is back. Among 12, two are still held.

**Cause.** A hold counts no reboot until a look at the store has followed it, which [bug 178](178-a-slow-answer-upholds-an-old-date.md) needed. Only up to seven nodes wait for that look, and for 200 ms at most.

**Open.** Every opening could wait, at the price of more reads of the fence, or of sharing one node's look. Only a store that is away leaves no choice. The test is `known_bug_1321_*`.
