# 186. Among a thousand nodes on one machine, trouble made more work

**The causes below are fixed. A machine that is full before any fault still stalls.** No answer was wrong.

**How it showed.** `thousand-on-one-light` had 679 stalls of over 2 s, and 45 of its 66 audits were not answered within 2 s. We had blamed the power cut at 62 s.
But the p99 went from 27 ms to 5 s between 35 and 50 s. The nodes took nearly all of the cores, and each reaction to a delay took more. Profiles of 250 and of 1,000 processes, and counts of their packets, showed these.

| reaction | fix |
| --- | --- |
| Half of the nodes called themselves slow. | [Bug 185](185-nodes-that-stall-alike-are-called-slow.md). |
| A node ticked 100 times a second while it was not enrolled, had no lease or no date, knew no leader, or held a caller that waited to settle. | It skips ticks up to the next timer, once it has been out of service for half a second. |
| The first nodes to start dialled the others 35,000 times a second in all, mostly to gossip or to ask the time. | For those messages, the pause between failed dials doubles up to 0.5 s. |
| A node that could not enrol asked six voters for their status five times a second. | Among over 32 nodes it asks once a second, until it knows of a leader. |
| The backlog was over `split_above`, so 108 of 128 shards split while they caught up. | A node makes no split for that threshold within 15 s of its shard's return from a power cut. |
| After any change of route, a node hashed every node's record five times a second, only to learn the summary's length. With the overlay's graph and tags, that was 7% of all CPU. | The hashes and tags are kept until a node changes, and a graph that carries little is kept four times as long. |
| An audit waited for the whole of the one before it, which might be the repeat of one that had been answered. | A second begins beside one that has taken 100 ms. |

The drill itself took 100 s to judge such a run, since it tried every pair of a node and a shard for each status. It now tries only the nodes that have a fault.

**The 37 MB of each node were a wrong reading.** The drill adds up resident sizes, each of which has the same 20 MB of the program's code. A node's own memory is 10 to 13 MB.

**Tests.** `crates/sim/tests/suite/quiet_nodes.rs` has the ticks and the splits, and `crates/server/src/links.rs` the dials. `a_flood_stops_no_audit` failed on its seed without the second audit.
