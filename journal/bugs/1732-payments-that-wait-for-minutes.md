# 1732. Among 128 slow machines, a few payments waited for minutes

**Found by** [a run on 128 machines](../measurements/128-machines.md). **Fixed.**

**How it showed.** In about half of the seconds before any fault, some payment that began in it waited for over 2 s, and at worst 140. Callers were told that a payee's shard could not be reached.
The nodes' timed-out links all led to one machine, whose host took much of its CPU. The histories were not kept, so we cannot prove that the causes below were that run's.

**Reproduced** among 32 simulated nodes, where every payment needs a payee check. One node that stutters, loses packets or is 150 times slower cost under 2.5 s. So did one that only its partners in replication reach,
while links were quick. With 70 ms on every link, that node's payments **never ended**.

## Four causes

1. **The overlay went round any hop but the last.** An answer's path is always the same. If its last link was cut, every answer was lost, and so was the direct retry. Now the neighbour whose probes go unanswered sends it by way of one of the
   destination's partners. Only one node does so for each envelope, since the destination may be dead.
2. **A node's patience could outlast its calls.** It is four times the median round trip, or twice the worst lag of *any* leader, and a call lasts a second. So on slow machines, or beside one starved leader, no call lived to suspect anything,
   and each took the path that had lost the last. That is why quick links hid the first cause. A node now bears with half a second.
3. **Half of all nodes took every call for a retry.** The overlay knew a first attempt by its id being the highest yet. Calls' ids had since been bound to their contents, but inquiries' had not. So a node's first inquiry had an even chance
   of outranking every later call. Such a node took no shortcut again, and went direct for good to any node that had once been half a second late. The ids would also have wrapped after two billion calls. `routing` now marks first attempts.
4. **A check waited for the leader, though any replica can answer it.** It went to another only after a suspicion. It is now *hedged*: after three times the median, and 30 ms at least, it goes to the next replica too. Later checks go there first, until the leader speaks.
   That replaced three special cases in the suspicions.

## Each change alone

Times are in ms, and each row is one run. The first table has slow links and the half-reachable node, for 8 s. "For ever" means that no payment of its to most shards ended.

| | its own payments: longest | payments to it: p99 | all others: p99 |
| --- | --- | --- | --- |
| before | for ever | 5,393 | 849 |
| **all four** | 1,774 | 969 | 536 |
| without the last hop | for ever | 973 | 505 |
| without the limit on patience | 1,820 | 969 | 571 |
| without hedging | 1,962 | 1,244 | 639 |

The limit on patience gains nothing there. It is for a cut between two nodes of a small cluster, which has no overlay.

| payments to a node, on links of 4 ms: p99 | it stutters | it is paused | only partners reach it |
| --- | --- | --- | --- |
| without hedging | 108 | 158 | 196 |
| with it | 56 | 56 | 56 |

With no bad node, on links of 20 ms, the third change alone took the p99 from 191 to 108. A node's checks by shortcut rose from 267 to 650, and its packets fell by a ninth.

**Wrong guesses.** We first blamed the shortcuts, and then the pacing of a congested leader. Shortcuts were sound: half of the nodes never used them. We meant to remove the overlay's bypasses too, but probes overlap, so a link that is only slow still counts as forwarding.

[On 128 machines again](../measurements/128-machines-again.md), the p99 was 718 and 787 with these changes, and 3,922 without them.

**Tests.** `bad_machine` in the simulator, and `of_a_node` in `routing`.
