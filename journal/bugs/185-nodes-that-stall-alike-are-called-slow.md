# 185. Nodes that stalled alike called themselves slow

**Fixed.** It cost time, and no answer was wrong.

**How it showed.** The outside check stopped all five nodes for 40% of the time, and 11 statuses named some as slow. Among 1,000 processes on a full machine, half of the nodes did so, and handed their leads round.

| cause | fix |
| --- | --- |
| [A quiet node](../decisions/quiet-nodes.md) takes one long sleep for each sample. If that ends while the process runs, it sees no stall, and it published that as 0%. The first node to notice the stops thus had peers that looked well. | Such a sample publishes no figure. A node that hears a peer admit to 20% samples closely for 2 s, so the peer has true figures by its fourth sample. |
| Where nodes compete for cores, each is twice as bad as its few peers for 0.4 s now and then. | If a peer outside the node's zone has admitted to 10% within 2 s, the node must stand out for 2 s. |
| A slow node skipped no ticks for its whole probation, which took more of the CPU that was short. | Only one that leads goes on ticking. |

**Price.** Beside a peer that stalls too, a slow node keeps its leads for 2.4 s, where it was 0.4.

**Tests.** `no_node_is_called_slow_when_all_begin_to_stutter_together` runs real processes, and failed in its first round without the fix. The first two rules have unit tests in `crates/placement/src/health.rs`.
The simulator had missed the bug because its samples were exact. Its nodes now have a figure only when a real one would.
