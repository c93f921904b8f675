# Bug 17: old folders that are vouched for, and a replaced cluster that goes on

## A replaced cluster that cannot reach the archive

### How it showed

`init --restore --replace` leaves a fence in the old archive, and nowhere else. On three processes, of which two had lost their way to the archive, the third stopped, and the two went on as a majority. With all three
cut off from it, all went on. Either way the old cluster and the new one could each spend the same balance.

### What was fixed

- A node that sees the fence sends `PeerMessage::Fenced` to every node that it knows before it stops, and each of those does the same. So one node that reaches the archive stops all that it can reach, directly or not.
  The message is sent once, and only in format 3. Test: `backups::one_node_that_sees_the_fence_stops_those_that_cannot`.
- Since [bug 3](03-doubt-runs-out.md), an old cluster whose machines are switched on again serves nothing until it has read the archive, and so has seen the fence.

### What stays open, and why no fix is possible

Take old nodes that have a shard's majority and some callers, and hear nothing from the archive, from the machine that restores, or from any node that does. Compare two runs. In one the archive is down, and nobody restores.
In the other it is up beyond the cut, and somebody replaces the cluster. These nodes receive the very same messages in both, so they do the same in both. Promise 16 says that they serve in the first, with no limit in time. So they serve in the second.

That leaves only the restore to hold back, and each way to do so was ruled out on paper:

| the restore waits | why not |
| --- | --- |
| until a majority of each old shard has acknowledged the fence | A restore is for when a majority is destroyed, so it would wait for ever. A silent node cannot be told from a destroyed one. |
| until a lease on the archive has run out | Every shard would stop once an outage outlasts the lease, which gives up promise 16. And safety would rest on the rates of clocks, which the fault model lets be wrong by any amount. |

For the same reason an old node that does reach the archive serves until its next check, 3 seconds later at most. Only the operator can know more than the nodes do, so the guide's first step is to stop them.

The expected failure is `backups::known_bug_17_a_replaced_cluster_spends_nothing_though_no_node_reaches_the_archive`.
