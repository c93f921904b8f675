# A replica that is out is recorded once

**The problem.** [Log marks](log-marks.md) put the store on the path of every payment while a replica is away. Beside [a store with real delays](slow-store.md) the median payment took 150 ms in place of 2, a killed leader cost up to 0.9 s, and a zone and the store together stopped every shard.

`log-marks.md` had turned down a standing record, since sound followers are late all the time, and one node's loss would then often need an operator. So the record is now made only for a replica that is gone, and marks remain for one that is late.

## The rule

A mark may record a *crew*: the voters that are not out. It then commits alone in that term. While it is open, whatever rests on a mark also needs voters that share a majority of the roster with it.
An election with every voter is untouched: it never read the marks, and a crew's commit is a Raft quorum's like any other.

**The price** is the first argument of `log-marks.md`. C is out, A fails, and C returns: B and C hold what they would if B had been reverted, so they wait for A or an operator. The promises say so.

## Taking a replica back

| design | verdict |
| --- | --- |
| Call an election once it has caught up. The new term's first entry closes the crew, with no write. | On paper. Each returning zone would depose every leader at once, which fails their calls and restarts their copies. A node that is busy catching up often votes late, so the store is needed anyway. |
| Drop the record with a mark, once every voter has all that is committed | Unsafe in the model: the leader is reverted to when it had the crew, and the other member still follows it. |
| The same, after an empty entry | Unsafe in the model: the reverted leader can write that same entry. |
| **Log a *recall*, which names the record, and drop the record with a mark whose tip includes it** | **Built.** No term changes. It needs the store, but so does every election that the record could block. A leader keeps its crew while the store is away. |

A later term's entry still closes a crew, so that a whole shard restarts without the store.

A replica has caught up when a round of catching up takes 12 ms, or is no shorter than the one before and under a second. A fixed distance would either leave a straggler out for good, or put the store back on the path while a backlog is still being copied.

## Who is out

| evidence | verdict |
| --- | --- |
| 150 ms of silence | On paper. Sound machines stall for 100. |
| Its log is a second behind, or it needs a snapshot, though it answers | Built, and removed. The scripts `restart-during-a-snapshot` and `18-receiver-with-a-replica-that-needs-a-snapshot` then waited after one crash. |
| **A broken connection, a second of silence, its own word that it is stopping, or a placeholder** | **Built.** |

A leader that is itself being cut off could record the last voter that it hears, and so stop the other two. So each member must have answered since the evidence, and must keep up.

A crew was first recorded only under a settled roster. But a rebooted voter's replacement begins at once, and each of its steps then took a mark of its own. It may now be recorded under any roster that it fits.

An idle shard records too, or it would stop if the store went next. It waits out the second even after a broken connection, since a replica that has missed nothing could still be a rebuild's survivor.

A stopping node tells its leaders, and waits up to 0.8 s for the record. Commits have all three voters meanwhile, so a planned restart waits for the store nowhere.

## A failover's requests

| | requests in turn |
| --- | --- |
| before: a reading (2), the vote (2, or 3 for a first mark), the first entry (2), the payment (2) | 8 or 9 |
| the vote's mark records the crew | 4 or 5 |
| a first mark checks the bucket beside its listing | 4 |
| the leader tells its voters of the newest mark, so the winner does not wait for its reading | 2 |

The listing after the write cannot go, since old numbers are freed again. What is left is the store's tail, so a mark that elects a leader or records a crew sends each request twice at once.

A candidate with such hearsay first made no reading at all. But that reading is also how a node learns that it cannot reach the archive, and leaders then kept giving way to a laggard that said it could.

## Measured

Six nodes in three zones, with four shards, took 300 payments a second over HTTP. They shared five cores of a busy host with the load, and with MinIO behind a median of 25 ms and a p99 of 150. It is a development build, and each row is one run.
The figures of `7e23de0a` are from an earlier run, at 1,000 a second with TLS. Times are in ms.

| | `7e23de0a` | crews |
| --- | --- | --- |
| all up: p50, p99 | 1.7, 6 | 2.2, 3.6; in another run 2.1, 9.8 |
| one node down: p50, p99 | 150 and about 600, on its shards | 2.1, 3.1, on all |
| a rolling restart: p99, longest | 258 to 368 | 8.4, 48; in that other run 14.8, 33 |
| a killed leader: the median and worst of the longest waits | 446, 892 | 102, 258 of 12 |
| the same, with each request sent twice | | 77, 197 of 16, two of them over 150 |
| a paused leader, before that | 603, 918 | 466, 728 of 12 |
| a zone down: p50, p99 | | 2.1, 5.6 |
| and then the store is down, or hangs | nothing is paid | 2.1, 21.5; 2.2, 4.7 |
| requests to the store each second: all up, and with a zone down | 14, 200 | 19, 12 |
| a zone's return: p99, longest | | 15, 22 |

So a killed leader still misses 150 ms about one time in eight. A straggler costs what it did.

In the paused runs a winner sometimes handed its lead on at once, for balance, which was a second failover. Leads are no longer balanced while a voter is silent and not yet out. That has not been measured by itself.

## The model

`crates/model` has rosters as raft-rs applies them, reads, a group without a leader, the rebuild, and harm that begins at any moment and moves on as disks are replaced. A reboot on an old disk is such harm.
It held in 20,000 random histories of each of 13 worlds, and in all 1.7 million states of three very small ones. Each of its 17 flaws fails, most within a few thousand histories. It decided these:

- A crew commits only under a roster of the size that recorded it. With five voters both members of a crew of three may be harmed.
- A mark that drops a crew must have the recall as its tip or before it.
- An endorsement must wait for the voter's term to be synced. That was a hole before crews too: it went out with a heartbeat's answer, and a crash in that moment let the voter follow the old leader again. No seed had found it.

Its first two failures were its own: it let a leader endorse, and follow, a second winner of its term.

The simulator's search reverts a minority twice, among faults that last long enough to be recorded. One seed of 1,000 stalled with five replicas: two members were blank, and so could endorse only by a vote. A winner now steps down if a member that it waits for answers.

The search with reboots stalled under one seed of 2,500. A reverted leader had given the voter that was out a longer rival log, which no mark contradicted, so the crew's sound member never won.
A winner that lacks a crew now drops an entry once a ballot shows that its rival is committed.

Reading found one more. A leader committed entries of an earlier term once every voter had them, though only a majority had its own first entry. That is Raft's figure 8 with a revert, so backing now counts only entries of the leader's term.

## The way out

`rebuild` already lets one sound replica lead on an operator's word, so it needed only a test: the survivor belongs to every open crew. An overruling gets past a crew on its word too.

Machines never lose power at one instant, so a power cut often leaves a crew on record. If one of its members never returned, `trust` was then not enough, and a test of real processes failed 3 runs of 4.
A disk that `trust` has given up is one of the minority that may be harmed, so it now counts towards meeting a crew. To have `trust` begin a rebuild lost on paper: the member of the crew may lack what an overruled pair has committed.
`trust --lost` also frees a winner that waits for its crew, since [both replicas that are left can be refused a rebuild](../bugs/1330-neither-replica-can-rebuild.md).

But all three leave the crew's other member unfenced. If it was only cut off, and the survivor is later reverted to when it led that crew, the two commit and ask no archive. That is one harmed machine.
So the fence records such a bypass as it does [a rebuild](rebuild.md#the-old-roster), and with the same limit: an older lease, out of reach of every store. The model lacks this, since it never harms a survivor. It was found by reading.

## What is not covered

[Scribes](scribes.md) came next, for stragglers and for the loss of one node.

- **A member whose disk is wiped while another is out** needs `rebuild`, where the shard used to mend itself. The fault model would allow going on, since the last member must then be sound. But an empty folder may only be mounted late.
- A group's 33rd mark moves [to the tree](log-mark-tree.md), which costs one failover in its life four requests more.
- A paused leader is not recorded as out by its successor's first mark, since it may be a straggler. So its failover takes three marks.
- Old copies of every folder used to be refused if a payment had been confirmed without a voter. That now holds only for the first payment of a crew, and otherwise from the archive's next file, as for a whole shard.
- With five replicas, a change of crew takes a recall and one or two marks, and commits wait for those.

## The rules, and what fails without each

| rule | without it |
| --- | --- |
| Only the leader whose write recorded a crew uses it. | A reverted leader reads the record, and commits a rival log. |
| To take a voter back, the leader logs a *recall*. Only a mark that includes this entry drops the record. | A reverted leader goes on using the crew. |
| Each mark carries earlier crews forward, until its entry is of a later term. | A winner dies before its first entry, and the next ignores the crew. |
| A crew commits only while the shard keeps its size. | Two of five may be harmed, which is a whole crew of three voters. |
| A roster keeps the members of a recorded crew. | No later winner can meet it. |
| The fence records a rebuild or a `trust` that gets past a crew or the scribes. | The survivor is reverted later, and commits with the member that was cut off. |
