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

| a copy's priority | one node, of 2 replicas | all three nodes of a shard, of 4, 2 and 2 replicas |
| --- | --- | --- |
| high, as in a repair | 8.7 s | not done in 18 s, so that two shards were lost. An earlier run passed with a notice of 25 s |

## Wrong guesses

- A repair's priority seemed enough: 5,120 records in each slot of 2 ms copy a shard in under 2 s. But all of a node's jobs share the slots, which are 8 ms long while it is congested.
- The node first waited until no route named it. But a sealed half keeps the route from before the seal, so one stalled split anywhere kept every node from leaving. A roster is read at its group's lowest key.
- The members of a sealed split's new group are replaced in time, but learn so only from a route, which comes with the activation. `leave` waits for that, on the safe side.

## Not built: catching up from a rebooted disk

A rebooted node's replicas are copied afresh. The learner that replaces one could instead be seeded from its committed state, under the new id, which has no vote to forget.
Any true past of a disk is a prefix of the committed log, so an old copy is only a shorter seed. The leader would accept the seed only if its own log has that index and term,
and compare digests before the promotion. The old replica must stay until its demotion, since a unanimous election may need it. It pays only if the node is back before it is
replaced and within 64 MiB of log, so a clean stop would have to ask for a longer wait.
