# Finding a slow node

**The problem.** A leader that was stopped for 80 ms of every 100 kept its leads for a whole minute. Its payers' p99 went from
4 ms to 84, and status said `ok`. One that lost 10% of its packets had a p99 of 503 ms, and the balancer handed it more, because
it led least. An earlier rule that went by lag had been removed: leading causes lag, so the leads went round and round.
[docs/internals/placement.md](../../docs/internals/placement.md#slow-nodes) says how it works now.

## Which signal

We built only the last of these. The others failed on paper.

| signal | why not, or why |
| --- | --- |
| commit latency, queue length, late ticks | Leading causes them. A late tick cannot be told from a long turn without reading the CPU clock in every pass. |
| round trips between partners | A busy leader answers late too. And one leader with two followers has no link between the followers to compare with. |
| jitter of arrivals, as in RTP | It needs the same correction for work. Two nodes that stall in step show none, and TCP hides most losses on a busy link. |
| **a sleeping thread's lateness, and TCP's retransmissions** | Neither rises with the node's own work. Each is a plain share, which means the same on an idle node and a busy one. |

The price is one more thread with 100 wake-ups a second, one `getsockopt` every 100 ms for each link in use, and 2 to 4 bytes in
each packet.

## What it replaced

Three rules each chose a successor in their own way: for a node that is leaving, for one without the archive, and for balance.
Slowness would have been a fourth. They are now one ranking of nodes, and a lead never moves down it.

## A wrong guess

We first measured loss over a sliding second, always. With every node lossy and each loss holding up its link for 200 ms, one
node called itself slow after 1.1 s. A trace showed why. Its peer's report took about 600 ms to arrive, and that report was
mostly of the clean second before the fault, so it said 1% against the node's own 3% to 13%. Now a node reports loss only while it
sees a lossy link, and only for packets sent since. A report can still be late, but it cannot be from before the trouble.

