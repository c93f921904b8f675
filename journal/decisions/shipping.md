# Shipping the log

## The problem

The loss of every node took the ledger back to its last backup, which is daily by default. In one trial that lost all 27,680 later payments, though the archive's history held 22,821 of them. The history is no redo log: its rows name no cut, and lack cursors, timers and tokens. A throwaway replayer had shown that the groups' Raft logs are one: 214 of 214 cuts of real logs balanced, and 116 of 117 stops at no cut did not.

[The internals page](../../docs/internals/shipping.md) has the design. The options below were weighed on paper, and only the chosen ones were built, unless a number is given.

## Who says what the log is

| option | why not |
| --- | --- |
| Each leader writes `log/GROUP/N` | 1,000 shards write 1,000 objects a second. |
| Each node writes its leaders' entries, and a replay lists them all | Two leaders, or old copies, write other entries in the same places. The replay must choose, and can tell a wrong choice only by a digest at the end. Nobody knows the newest whole cut, so status needs a collector anyway. |
| Each segment points back to the one before | A replay must walk back through an outage's segments before it can go forward. |
| **One node writes numbered waybills** | It adds one write to each cut, and ships nothing while the first shard has no leader. In return leaders keep no state, a replay or a standby only reads the next number, and small legs ride in the waybill. |

## Idle shards

If every leader logs every cut, one payment a second makes 1,000 shards sync 3,000 entries a second, and each needs a log mark while a voter is away. So an idle shard only reports.

The first idea was to trust a leader that had heard its voters since the cut was drawn. That fails: the cut's number is not logged, so a voter that restarts and wins can commit without it. The double collect needs no memory of the number. It takes every voter, since one of a majority may have been reverted.

A logged cut is itself an entry after the cut, so it would be news for the next round, for ever. Entries that hold only cuts or reads are therefore no news, up to 64 of them.

## Bases

Backups could have been the bases. But a gap in one shard would then need a backup of all, a cluster with no schedule would never trim its log, and a backup ends in the middle of an entry. So trails have copies of their own. The price is about one more copy of the ledger for each 20,000 waybills, and the backups and the log need nothing of each other.

A new group's trail begins at its birth, with its parcels. A copy after the activation would stop whole cuts for seconds at each split.

A sealed range could be finished by giving the receiver the giver's parcels. Taking it from the giver's frozen records needs no parcel, and works after a repack.

## What failed

- **A floor of 512 KiB on a round's bytes.** Behind a link that carries 300 KB in an upload's time, the same segment timed out for ever, and starved the history. The floor is now 64 KiB, and segments and copies wait while a shard has half its budget of unarchived records.
- **Polls beside a seal.** With machines that become 1,000 times slower at the seal, 7 of 15 seeds were activated within 2 s without shipping, and 2 with it. Polling silent nodes less changed nothing. Nor did putting off a round for a second while a seal is near, which would have cost that second at every split. Holding each poll while the node has a sealed range gave 5.
- **Seeds as the test of planted bugs.** About a hundred seeds caught none of four bugs about durability and the place of a cut, since their load is light and their segments few. One script with slow segments and late polls catches all four.

## While one node cannot reach the archive

Bug 2008 showed that one leader's outage stopped all whole cuts for 30 s.

| option | outcome |
| --- | --- |
| Hand the lead over sooner | Not built. A node cannot quickly tell its own outage from everybody's, and an election in an outage may need the archive. Payments must not wait for shipping. |
| Send the bytes to a peer, which writes them | Not built. Segments of 4 MiB would share the links with Raft, and a base's parts and the read of a waybill need the same again. |
| A follower ships once the leader's upload has taken 1.5 s, and four times as long as its last | Built in the commit "Keep whole cuts going through a change of leader, or one node's outage". Behind a shared link of 10 KB a second, all three replicas then sent the same entries. 9,751 of 12,000 records were still unarchived after 100 s, where none had been. |
| **A follower ships only if the leader's empty probe stalls, and its own does not** | On a link that is slow for both, both stall. At first a probe that was stored late still counted as stalled, and 5,626 records were left. |
| **A follower of the first shard runs the rounds while no poll comes** | It needs no message, so it works in format 6. |

Deputies made rival rounds common, and that showed an older fault. A round that began from an old waybill found a gap everywhere, and had the replicas drop their entries for a fresh base. Nodes now ignore a poll for an earlier waybill than one that they have just had.

## What it costs

One run, of the dev profile on 4 shared cores: `small-rush` at about 40% of its rates, with 1,040,000 accounts, 6 nodes and a folder for the archive, under `perf record`. The shares are of all samples, the drill's own included, whose threads may share names with the nodes'.

| | |
| --- | --- |
| the archive's writing threads, history included | 1.7% |
| counting each cut on every replica, audits included | 0.17% |
| shipping's own functions on the event loop | under 0.1% |
| the log, with the loading of the accounts | 39 waybills of 4 KB on disk, and 203 MB of segments |
| a roll of all that | 3.8 s |

**The full rush, a release build and the p99 have not been measured.** In the simulator, beside a store with real delays, the newest whole cut stays under 2 s old, under 3 s through a split or a merge, and under 5 s through the pause of a leader.

## Not done

- Nothing is compressed or skipped. Ids are random, and parcels could be made again from the giver's log.
- Nodes do not notice that an older object has been lost. Rolls beyond it then fail until every trail has a later base.
- A poll names every replica, so its cost at the first shard's leader grows with the cluster. It has been run with 16 shards at most.
