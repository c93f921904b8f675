# The archive stands in for an absent voter

[Log marks](log-marks.md) have replaced this design, and closed its three cases.

**The problem** is [bug 17](../bugs/17-old-folders-that-are-vouched-for.md). A commit and an election may share one replica. If its machine is reverted with its memory, a confirmed payment is gone.
The simulator could only restart a process on an old folder and witness. It now reverts a *running* machine, by taking it from a twin world with the same seed. Four stories then failed under 20 seeds of 20:
a reverted follower and a laggard, a reverted leader and a laggard, a reverted leader beside a dead node, and [a reverted leader with no other fault](../bugs/500-a-reverted-leader-keeps-a-rival-entry.md).

## What was built

A mark was already a record, outside the shard, of how far its log had come. It only came too late, and was read too late. So each design makes a leader apply a command when every voter has it, or else when a mark is stored.
The first three are in `1054e0e6`, behind a switch. The suite is the simulator's 539 short tests, which took 57 s.

| design | what it would close | the suite |
| --- | --- | --- |
| A mark before every answer | bug 5 too | 32 failed. Each payment waits for the store, and each batch leaves an object that is never deleted. |
| A mark before every answer while a voter is away | a snapshot of any age | 15 of the first 295 failed, and it was stopped after 200 s on busy cores. It has the same costs throughout a zone's outage. |
| One mark each time that a voter is 30 ms late | a snapshot older than the latest mark | 15 failed. Beside a node that stalls for 80 ms of every 100, 1,766 payments of 12,000 took over 3 ms, where none had. Beside a lossy one 1,178 did. A slow zone more than doubled the p99. |
| The same at 12 ms, but no wait for voters that keep being late | the same, unless they do | 5 failed, one because bug 17 no longer showed. **Chosen.** |

The last two pass all four stories. The first two were not judged by them.

Of the chosen design's other four failures, three were races that the tests had always had, and that answers a little later moved them across:

- `hiccups` failed under 3 seeds of 40, and now under 26. Eleven ticks of silence can be 100 ms. It is twelve now, and none fails.
- `dead-shard-refuses-only-its-own` failed under 8 of 40, and now under 26. Admitted payments now count against the limit on receipts, and [the script's own race is gone](../verification/test-changes.md). Two seeds still pass the limit by one.
- [Bug 449](../bugs/449-a-full-node-holds-two-shards-twice.md).

**A winner reads the marks before it writes anything.** To compare through the log, as after a power cut, was the first idea. But the winner's empty entry already forks the log, so the shard would have needed a salvage. Now it only waits for the holder.

**Cost.** A payment waits for the slower follower, for up to 12 ms. When a voter goes, payments wait once for a read, a commit and a write, for 300 ms at most. A failover gains that read and write, for 500 ms at most, and 10 ms of silence.
There is no new format, and a node protects the shards that it leads as soon as it runs this version. Nothing has been measured on S3, or under the rush.

## What lost on paper

| design | why |
| --- | --- |
| Four voters | In three zones one holds two, and its loss stops the shard. |
| Six voters, with a quorum of four | It doubles the machines, and a cluster of three cannot have it. A reverted leader still forks its own term. |
| A record of the current members, of which an election needs two | The laggard and a *sound* follower could then never elect, so a leader's death just after any restart would stop the shard. And a node's failure during an outage of the store would too, against promise 16. |
| A gap in the clocks, or broken connections, makes a replica unvouched | A pause looks the same. With one node dead, any pause of another would need `trust`. |
| The hypervisor's generation id | Few machines show it to a process, and no test here could. It remains to be tried, and would cover all three open cases where it exists. |

## The fault model's rows about disks

| row | now |
| --- | --- |
| A machine is reverted, or a disk returns after its clone was trusted | Fixed, but for three cases. With the archive away, the pair holds and hears just what a sound pair would, and promise 16 says that those serve. For a snapshot with the latest mark, and for erratic voters, the second and third designs above failed. |
| `trust` for an old copy | The mark now shows that the laggard was behind, so the shard is outdated, with the same three exceptions. |
| Most folders go back | The first design failed. Nothing else can work: if no write outside the disks comes before an answer, the disks from before it are a state that a power cut could have left. |
| A node comes back empty after a power cut | A wait, and no loss. [A roll call failed](../bugs/78-a-roll-call-revives-a-roster.md). A mark cannot end it, since a leader may have gone on without one. |

Each of the open cases could be closed by giving up promise 16, or a shard's speed beside a slow follower.

**K1**, a shard that has lost two disks, was not attempted. The loss cannot be avoided. To rebuild its range while the others serve would need a new epoch that fences the lost replicas, and a salvage of receipts in a live ledger.
