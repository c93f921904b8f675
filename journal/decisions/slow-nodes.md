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

## Figures

In the simulator, with 1 to 8 shards on 3 to 8 nodes, four layouts each (`cargo test -p sim --test placement -- --nocapture`).
Payments stay within their shards, so this shows replication alone.

| fault on the busiest leader | named slow and leading nothing, after | p99 afterwards, over p99 before |
| --- | --- | --- |
| stopped 80 ms of every 100 | 0.40 to 0.47 s | 1.04 at most |
| 10% of packets dropped | 0.8 to 1.1 s | 1.04 at most |
| 10% dropped, each holding up its link for 200 ms | 1.4 to 2.5 s | 1.11 at most |
| any of those on every node | never, and there was no election | |

With real processes: six nodes at 4,000 transfers a second, unoptimised, on 32 cores that other work kept at a load average of
about 10. One run each. The run with loss came before the mend above.

| scenario | p99 of each second, in ms: the one before the fault, and then each in turn | its replicas began to move after |
| --- | --- | --- |
| `stuttering-leader.toml` | 7; 79, 5, 5, 6, 5 | 25 s |
| `lossy-leader.toml` | 9; 323, 59, 5, 6, 5 | 22 s |

- While the lossy node still followed, six of its 20 seconds had a p99 of 11 to 27 ms. We did not find out why. Payee checks could
  still go to it.
- In two later runs, at a load average of about 60, the drill's polls saw the leads gone after 0.6 and 0.7 s of stalls, and after
  1.1 and 1.7 s of loss. That machine was too noisy to compare p99s.
- In `equally-slow.toml` no node handed over for slowness. With every link losing 10%, Raft's timers started three elections in 20 s,
  and the balancer then moved one lead. A second run gave the same counts.
- Three nodes pinned to a core each were offered 60,000 a second. The p99 reached 224 ms, and none called itself slow.
- 1,500 seeds of `--faults slow` passed. In the first 40, every seed had a handover for slowness, and seven moved a replica.

The drill drops packets with a socket filter, so TCP's recovery is the real one. Nothing here has run on separate machines.

## A probation in proportion

The [outside check](../verification/independent-check-wallet.md#on-earlier-commits) twice saw a healthy node named slow on a crowded host, once just after a restart. That lasted 30 s, so the status was never `ok` in a calm.
A spell of 30 s is the probation alone: the verdicts themselves were over almost at once. The node's log showed that it had waited for a core, so they were probably true.

We could not make chance repeat it. With every verdict logged, [six runs](../verification/independent-check-wallet.md#the-open-findings) had none but for nodes that the check was stopping, even with 18 nodes on six shared cores,
or at a load average of 900. So we do not know which of the three signals it was. We stopped one node of three for half of 0.6 s instead, and the status named it for 30.0 s.

| option | verdict |
| --- | --- |
| Ignore the first seconds after a start | It does nothing for a crowded host, and lets a slow node lead. |
| Demand more samples, or worse ones | Every slow leader would keep its leads for longer, and some crowd would still reach the new threshold. |
| Keep a short spell out of the status | The node would lead nothing for 30 s, and nobody could see why. |
| **A probation of ten times the trouble, and 30 s at most** | Leads leave as fast as before. It treats all three signals alike. |

The same control now names the node for 4.8 s. Spells less than 30 s apart add up, so a node that flaps is soon kept out altogether. The price is that one which is slow for 0.4 s at a time may get its leads back up to seven times first.

## Slow nodes, as tuned in `7e23de0a`

A node judges itself, ten times a second, against the figures in its peers' packets. It uses signals that leading does not
cause, so a busy leader is not slow, and a slow node still looks slow after its leads have left.

| signal | measured by | slow at |
| --- | --- | --- |
| stalls | a thread that counts any lateness of its sleeps beyond 4 ms. They last about 100 ms until one is late or a peer stalls, and then about 10. Only the short ones can show that a node is well | 20% of the time |
| distance, among three zones or more | four calls a second to another zone, and to a second unless the first is near: the shortest round trip, less the node's own queueing | 40 ms |
| packet loss | TCP's count of retransmissions, on the node's median link, in the worse direction | 2% |

The figure must also be twice the median peer's, in four samples in a row. If a peer outside its zone has lately stalled for 10% of the time, that must last 2 s. So when all nodes have the same trouble, none is slow. In each median a zone counts once.

One lossy link does not show which end is at fault. A node that has one sends 100 probes a second on it, and to two other
nodes, and counts only what it has sent since. A healthy cluster sends no probes.

A slow disk is a third cause. A node is slow if, for 200 ms of the last 640 and in more than one sync, other replicas had committed entries that came
100 ms or more into its own sync. One long sync makes its leaders hand over, and brings no probation.

| condition | begins | effect |
| --- | --- | --- |
| slow | at the first such verdict, and lasts after the last for ten times as long as the node was slow: 4 s at least, and 30 at most. Spells less than 30 s apart add up | It gives up its leads, and is the last choice for a new replica. Status has the warning `node_slow`. |
| degraded | after 20 s of such verdicts while it leads nothing | Its replicas move to nodes that are well, even with autoscaling off. |

If a slow leader's successor has not confirmed every entry within 250 ms, the leader tells it to campaign all the same, and steps down.

To see it, run `pennyrail drill` on `scenarios/stuttering-leader.toml`, `lossy-leader.toml` or `equally-slow.toml`, or read
the scripts in `crates/sim/scripts/slow`. The journal has the figures.

These cases are not covered:

- A node whose every instruction is slower, or whose stalls are all under 4 ms, only looks busier. The rules for heat apply to it.
- Without three zones, a constant network delay is not slowness, and loss only between a node and its clients is not seen.
- If every voter of a shard is slow, its lead stays, and so do the replicas of any slow node that leads. In a cluster of three,
  two lossy nodes look like three.
- A container that its own load drives into its CPU quota stalls because it leads. Its leads then move to a partner, and may
  come back after 30 s. Give nodes whole cores.
- Where every link loses 10%, Raft's own timers can still start elections.
