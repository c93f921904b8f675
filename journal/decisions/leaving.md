# Machines that leave

## The problem

Two machines of a copyset got SIGTERM 8 s apart and were destroyed, and five shards ended: repair waits 10 s. Clouds give 30 s of notice, and a drain was the only way to use it.
A drain needs an admin's token and the first key's shard, and is refused if too few machines remain. It moves one replica at a time at low priority, never during a handoff
or while a voter is silent, and a new leader begins it again.

## Choices

These were weighed on paper, and only the chosen ones were built.

| question | chosen | others, and why not |
| --- | --- | --- |
| how `leave` reaches its node | two files in the folder, which the node polls | The network needs an address, TLS and a token whose check needs a quorum. A socket in the folder breaks tools that copy it. An abstract socket or a signal does not cross containers |
| how others hear | a drain that the node publishes itself, marked by a bit of the record's version | A new `Intent` would wait for format 4. `Condition::Leaving` is also what a node that restarts says |
| what the notice belongs to | the disk | With the process, a crash after exit 0 would let the node take replicas again. With the address, as a drain does, a pod's successor would stay empty for ever |
| who moves the replicas | `repair`, from the roster and the records alone | An urgent kind of move in `placement` dies with its leader, and when all three nodes leave the lead always changes |
| who removes the record | the first shard's leader, after a minute of silence | A node that removed itself would not do so when its notice is cut short |

A group has one learner at a time. So when all its nodes leave it makes three copies in a row. Copying to three learners at once would take a second protocol for rosters.

## Figures

The drill had 6 nodes on 6 cores of a crowded host, three zones 2 ms apart, TLS, folders in memory, 4 shards of 2.5 million accounts, and 40,000 transfers and 16,000 reads a second.

The notices were only 8 s and 18 s. Each row is one run.

| copies | one node, of 2 replicas | all three nodes of a shard, of 4, 2 and 2 | longest commit | the generator's own longest lag |
| --- | --- | --- | --- | --- |
| at a repair's priority | 8.7 s | cut short, and two shards were lost | | |
| the same, with a notice of 25 s | not recorded | nothing was lost | 208 ms | 64 ms |
| urgent, when urgent steps grew four times as fast with the load | 6.0 s | 16.4 s | 817 ms | 375 ms |
| urgent, with a window of two slices (the commit "Try a window of two slices for urgent copies") | cut short | cut short, and shards were lost | | 404 ms |
| **urgent** | 6.1 s | 16.8 s | 335 ms | 261 ms |

So the notice of 30 s is met, and **the target of no wait over 300 ms was missed**, by 23 payments in a million. The generator's lag is most of that wait, so these runs do not show
what an urgent copy itself costs. It was chosen all the same, since a late copy loses a shard. `scenarios/reclaimed.toml` has the full peak, and has not been run at that size.

## The wait of 335 ms was the drill's

With the load on two cores of its own, the same drill had a longest commit of 381 ms and a lag of the generator of 343. Both came in the one second in which the notice ran out, three seconds after the last node had left.
`perf` showed the drill deleting the three folders on a core of the load, whose process is pinned there and needed three quarters of it. The drill now deletes them on the nodes' cores.

| notice of 25 s, `--client-cores` | all three left in | longest commit | the generator's longest lag | worst second's p99 during the copies |
| --- | --- | --- | --- | --- |
| deleted on the load's cores | 21.7 s | 381 ms | 343 ms | 73 ms |
| **on the nodes' cores** | 18.5 and 20.0 s | 107 and 103 ms | 26 and 50 ms | 57 and 65 ms |

The earlier run's seconds were not kept, so that it had this cause is inferred from its like lag. With nodes and load on six shared cores of a busy host, the longest commit was 277 ms, and two of the three nodes were cut short at 25 s.
So a shard whose nodes all leave needs CPU to spare.

## Wrong guesses

- A repair's priority seemed enough: 5,120 records in each slot of 2 ms copy a shard in under 2 s. But all of a node's jobs share the slots, which are 8 ms long while it is congested.
- The node first waited until no route named it. But a sealed half keeps the route from before the seal, so one stalled split anywhere kept every node from leaving. A roster is read at its group's lowest key.
- The members of a sealed split's new group are replaced in time, but learn so only from a route, which comes with the activation. `leave` waits for that, on the safe side.

A node that is only rebooted [catches up from its own disk](head-starts.md).
