# 1801. A replica that had just taken a snapshot took a rival entry for its own

**Found by** tracing seed 655 of the search of crews, which had been filed under [bug 742](742-a-revert-among-reboots-outdates-a-shard.md) as a mere stop. **A replica could lose a confirmed payment.** `7e23de0a` sends snapshots in the same way. It has not been seen on real processes.

**How it showed.** Of five replicas, the leader n0 and a follower n1 go back to before entry 30, which is confirmed. n0 gives n1 a rival entry 30 in the same term, is deposed, and retracts its own.
A winner that cannot reach the archive sends n0 a snapshot that ends at the true entry, and gives way to it. n0's ballot says that entry 30 of that term is committed, and n1 commits its rival.
n1 then wins, since a voter's log that differs only in committed entries endorses it. The three sound replicas are contradicted, and the shard stops for good.

**It can be worse.** If n0 takes office, its first append follows entry 30, and n1 accepts that. n1 then serves as a sound replica with the payment missing, and nothing notices. A written story has that in 19 seeds of 20.

**Cause.** Only the digest tells the two entries apart. A snapshot has none, and an unknown digest agrees with any log. The receiver learnt it from the next heartbeat that commits that far, but a winner that gives way sends none, and a leader hears none.

| design | verdict |
| --- | --- |
| A field at the snapshot's end | It needs a new format. |
| A replica with no digest does not campaign | On paper. It would undo [the fix of bug 717](717-the-longer-log-lacks-the-archive.md), and it could still accept a reverted leader's append. |
| A follower refuses an append with no digest | On paper. It would need a snapshot in place of entries that may be acknowledged. |
| The receiver waits for the digest before it installs | On paper. An earlier build never sends it first, so a rolling upgrade would stall. |
| **An empty append follows the last slice, in its packet, and names the snapshot's last entry** | **Built.** It is an ordinary message, which any version rejects. The receiver keeps its digest for the snapshot. |

A ballot with no digest also no longer tells a voter of a commit.

**What is left.** A snapshot from the version before has no such append. One could also lose it alone, if its packet is full at 1,024 messages and the connection breaks just there. It is also passed over if an earlier append of that term named a later commit, as a leader's can whose applying lags. The digest then comes as late as it did.

**The first form of the fix** sent that append with every last slice. A second reader saw that a leader which has just been deposed goes on sending until its next tick, and would have sent it in its successor's term. Only the leader of the copy's term sends it now.

**Test.** `crews::a_leader_that_has_just_taken_a_snapshot_*`, and the planted bug `snapshot-has-no-digest`. That bug first left out the sender's append, and survived: in this story the leader's probe has named the same entry already. It now leaves out the receiver's part.
So the append, which a busy shard needs since its snapshot ends after the probe, has no test. No story reaches the rule for ballots, so it has a unit test.

**Cost.** One small message and its answer for each snapshot.

## The rest

A receiver now installs a snapshot only once an append has named that very copy's end, and the sender always sends one. So a lost append costs one resent slice, and an earlier append cannot hide it.
Whether a log already reaches the snapshot is judged by that digest too, so rival entries no longer pass for it. `crates/node/src/consensus/tests/digests.rs` tests that, the ballots and the deposed leader, each with a planted bug.
`catching_up::a_snapshot_waits_until_its_sender_has_named_its_end` breaks each packet off after the last slice, and fails with the planted bug `snapshot-does-not-await-its-digest`.
