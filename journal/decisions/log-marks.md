# Every commit has three acknowledgements

**The problem** is what [the first stand-ins](stand-ins.md) left of [bug 17](../bugs/17-old-folders-that-are-vouched-for.md). They stored one mark when a voter left, and gave up on the archive after a timer.
In the simulator a balance was still spent twice under 20 seeds of 20 with the archive away, with a snapshot that held the latest mark, and beside a voter that kept being late, and under 19 with a slow archive.
Reading found more: a seal, a change of roster and a split's new group had no mark at all, and a winner could read the marks just before the old leader's arrived.

## What has to go

Take a leader L, a follower F that is reverted, and a laggard G. F knows nothing of what it has forgotten, so it is a paused machine for all that it can tell.

1. **L cannot confirm without G and the archive.** If it did, let F be reverted, L die, and G return. F, G and the archive then hold just what they would had L merely died, when promise 8 says that they serve.
2. **F and G cannot elect without the archive.** With G away and the archive up, L and F must confirm. Let F be reverted, and L and the archive go. F and G hold what they would had there been no payment.

Each stop takes two faults, and promise 1 needs both. So promise 16 no longer says that a vouched majority never waits for the archive. A whole shard still serves, restarts and hands over without it.

## The options

| design | what it costs | verdict |
| --- | --- | --- |
| The first stand-ins without their timers | It leaves the snapshot with the latest mark, and the holes above. | On paper. |
| A standing record that G is out, as in Kafka's ISR, and an election needs two that are in | Full speed while a voter is away. But F and G can never elect until L has taken G back. Sound followers are 12 ms late all the time, so one node's loss would often need an operator. A longer wait only makes that rarer, and stalls payments for as long. | On paper. |
| The same, but F may elect G if its clocks show no gap | Safety would rest on a clock, and a pause would still need the operator. | On paper. |
| The hypervisor's generation id | It is the only thing that tells a revert from a pause. But it comes after the machine runs again, not every hypervisor has it, a process that is restored has none, and no test here could raise it. | Not built. It is no longer needed. |
| Other nodes as witnesses | It would keep serving under both faults, but not in a cluster of three. | On paper. |
| **The archive is a voter: it acknowledges each commit that a voter lacks, and votes in each election that lacks one** | Speed while a voter is away. Every wait ends by itself. | **Built.** |

The second design of the first attempt was like this one, and failed since its marks were commands that went through the log, and were never deleted. A *log mark* names a place in the log, so it covers every kind of entry.
Marks are numbered, and a conditional write takes each number once, so one write both acknowledges and finds out about a rival. The listing after it lets old marks be deleted.

Raft's commit index itself is now held back. The first stand-ins held back only the leader's applying, so followers applied, and published routes of, entries that could still be lost.

Five voters need all five or the archive. Four of five looked enough, but they share only two with a majority, and two of five may be harmed.

## What the search found

`any_machine_may_be_reverted_to_any_moment_among_other_faults` reverts any node to any moment, among cuts, restarts and troubles of the archive. It wants no balance spent twice, and service with no operator.
The first version passed every written story, and failed that search under 7 of its first seeds:

- A reverted follower committed its own old entries on a heartbeat, since its leader thought that it had the new ones ([bug 542](../bugs/542-a-heartbeat-commits-forgotten-entries.md)).
- A reverted node took one payment's answer for another's ([bug 540](../bugs/540-a-reverted-node-mixes-up-answers.md)).
- A reverted leader restarted, and won with a rival log that was merely as long. The archive had nothing against it, since the true entries had been on every voter. So the archive's vote counts only beside a majority whose digests agree.
- Two short logs kept winning in turn, and the holder never did. A winner now hands over to a voter that knows of a later commit.
- One term had two winners, and callers kept the route to the wrong one. To publish a route only after the first entry made 18 failovers of 100 late at 100 ms, and did not cure it. A follower that sees such a tie now deposes its leader.

It then passed 10,000 seeds.

## No exempt states

The first form let a leader that was in doubt or overruled commit as plain Raft does. The guess was that the first answers nothing and the second has an operator's word. But one sleeper's vote could bring back either state
([bugs 610](../bugs/610-a-stale-waiver-spends-twice.md) and [612](../bugs/612-a-provisional-laggard-outdates-the-shard.md)). Now every winner is withheld, and nothing that lacks backing is told to a caller, unless a quorum is overruled and the archive has just failed.

To have even a group of old copies store marks would need no case at all. It lost on paper: their tip would shut out the latest folders, and a *tentative* tip needs rules of its own for being withdrawn.
The search now begins with an overruling or a power cut under three seeds of five, keeps short logs under half, and ruins the newest mark at one step in 36, and after the revert under one seed of seven.

## Cost

- While a voter is away, a payment waits for two to four requests to the archive, and a failover for up to eight ([bug 505](../bugs/505-a-slow-archive-delays-a-failover.md)).
  On three real processes, beside a stand-in for S3 that takes 30 ms, the median payment took 8 ms with all nodes up and 73 ms without one, and a killed leader was replaced in 0.25 s. At 100 ms a payment took 409 ms.
  That is one run on a busy machine. Nothing has been measured on S3 itself.
- `pennyrail drill scenarios/peak-failover.toml` sends 200,000 calls a second to 12 nodes with a folder as their archive, and kills or pauses one for 3 s in every 10. It passed three times each on a quiet machine with 32 cores. It has no handoff.

  | | `8671ccd4`, before | `81f68fa8`, with log marks |
  | --- | --- | --- |
  | the worst p99 of any 10 s, in ms | 97, 48, 52 | 54, 52, 50 |
  | the longest wait, in ms | 422, 234, 231 | 250, 240, 234 |
  | CPU seconds, with the load's | 1,602, 1,420, 1,350 | 1,612, 1,570, 1,526 |

  The first run of each waited for its host's CPUs. In the others the marks took about a tenth more CPU.
- Promises 7 to 11, 15, 16 and 31 now need the archive while a replica is away.
- At round trips of 100 ms, to the archive too, 1 to 4 failovers of 100 took over a second. A candidate now reads ahead, and a winner begins each voter's appends where its log ends. None is late.
- A leader waits for no voter that is known to be slow. With the 12 ms, 833 payments of 12,000 took over 3 ms beside a stuttering node, and now none does.
- A commit takes one more turn of a starved node. With machines that become 1,000 times slower at a seal, the range stayed sealed for over 2 s under 13 seeds of 47, and with plain Raft under 3 of 24. That is [bug 43](../bugs/43-a-flood-outlasts-a-seal.md).
- An entry is hashed on each replica, and is 8 bytes longer in format 5. The marks themselves need no new format.

## What is not covered

- A winner none of whose voters is vouched for outright commits its first entry on a reading of the mark. If it dies before that entry has backing, and a voter is then reverted to before it, the shard may be outdated. That is by reading.
- A snapshot from the time of an overruling is covered only by the operator's word.
- A rival log that is still uncommitted when the power goes may get its shard outdated. One that a restarted leader holds beside a dead third node waits for that node. Neither gives an answer.
