# 58. After a power cut, a shard waits for `trust` if one folder is older than its replica

**Found by** the outside check.

**How it showed.** In the outside check's run `round` on `1aca129`, a node's folder was copied, a split then gave it a replica, and the power was cut with that copy put back.
The new shard never had a leader again, though its other two folders were sound. The run does not give `trust` after that fault, and went on to harm disks: first one of the two, and
three minutes later the node of the copy. Status then said rightly that too few copies were left.

**Cause.** This is a price of [the fix of bug 1](01-retired-shard-comes-back.md). The node no longer makes the replica again, so the unanimous election that follows a power cut lacks its vote. `c61c1d0` made it again,
blank, and went on. Such blank votes are what elected a retired shard.

**Fix.** [A roll call](../../docs/internals/vouching.md#a-voter-that-has-lost-its-replica-the-roll-call). If no node knows of anything that has taken the roster's place, the election is unanimous without the lost voter.
No replica is made again, and nothing blank votes.

| what lost, on paper | why |
| --- | --- |
| Go by the boots that the two remember. | A sleeper and a copy from the day that it left remember just what two sound replicas would. |
| Go by the archive's marks. | A shard may move or merge while the archive is away, and leave no mark. |
| Ask the nodes that the three know. | All three may be older than the nodes that hold the shard now. So the archive lists every node that joins. |

**Tests.** In `crates/sim/scripts/disks`: `power-cut-with-a-copy-older-than-its-replica` and `roll-call-finishes-a-sealed-split` serve, and `roll-call-finds-the-later-roster` and `late-mount-is-not-excused` must not.
`crates/node/src/node/roll_call.rs` has the finer rules, and `status::a_folder_that_is_older_than_its_replica_needs_no_trust_while_every_node_is_up` the case on processes.

**What was tried to break it.** Each test that must not serve fails with its rule taken out. 10,000 seeds each of `sleepers` and `trust` passed. The outside check's `round` reached a verdict, with no wrong answer, and shards served within 0.6 s of each power cut.
20 of its 132,839 calls to healthy nodes took over 2 s, at a load average of 81 to 154; that was not traced.

A second reader broke it. **A node whose volume was mounted late answered that it knew of nothing.** With one old copy, one laggard and one late mount, four nodes spent a balance twice, which neither
`c61c1d0` nor the fix of bug 1 allowed. The excused voter had even deleted its replica on hearing of its removal. Now such a tombstone objects, and so does a new disk. The scripts
`roll-call-meets-a-late-mount` and `roll-call-meets-late-mounts` fail without those rules.

A third reader broke that mend, under which a disk objected only in its first boot. **If the power went again before the volumes were mounted, the shard had two leaders**: `roll-call-meets-mounts-that-are-late-twice`.
A disk now objects until it has seen every shard do without the node's earlier disks (`crates/node/src/node/succession.rs`). Gossip alone cannot show that, so voters confirm the routes:
`roll-call-meets-late-mounts-and-a-stale-route`. To object for ever would have brought the bug back to any cluster that had once lost a disk: `roll-call-believes-a-disk-that-has-replaced-another`.
`roll-call-excuses-what-only-the-leader-has` held before the change too. Later rosters that are not yet applied, five replicas, children, and removed, released or older nodes were gone through on paper only. The first two scripts fail without their rules.
700 seeds each of `sleepers`, `volumes` and `trust` passed with this change. The outside check was not run on it.

Nodes that joined with the last release are not listed, and a candidate could begin before gossip had told it of them. A node now objects until the candidate knows the nodes that it does; that was found on paper, and has a unit test.
The rule for a merge's unapplied last parcel held, and `roll-call-finds-a-merges-last-parcel` fails without it. Joint rosters, a restored cluster's list, and answers from before a reboot were gone through on paper.
In 1,000 seeds of `sleepers` a voter was excused 542 times: 19 times in a joint roster, 77 times among five replicas, and in 56 of those two at once. With these rules 4,000 seeds each of `sleepers` and `trust` passed, and 1,500 of `volumes`.
After each of four power cuts with an old disk in the outside check, every shard served within 1.1 s.

**Cost.** Format 3 has four more messages, and a record. A disk that is not the first at its address asks the voters of each shard that it does not hold, five shards a second. A node joins only once it has stored its address under `nodes/` in the archive, so not while that takes no writes. Each such shard's candidate sends every node two messages.
A node that joined with the last release is not in the list, and is asked only if some node that answers has heard of it.

**What stays open.** One silent node holds the roll call up, even a released or removed one, which may have been started again. To pass even one over is unsafe: it may have come back after two copies were made, replaced one of those
voters, and taken a payment with the other while the third slept. A new disk that has not yet seen every shard serve holds it up too. The expected failure is `known_bug_58_a_shard_serves_without_a_lost_replica_though_another_node_stays_away`.

With enough silent nodes to hold a majority, no fix is possible. In `old-copy-beside-an-idle-one` the shard has moved to them, inside the fault model, and a leader would spend a balance twice. Let the archive have been away during
that move, as promise 16 allows. The three nodes and the archive then hold just what they would after this power cut. A single silent node might be tolerated, but it can be the only sound one that holds a merge's last parcel.

A second late mount may uncover the folder that the first one left. That folder cannot tell itself from the node's true disk, and counts as an old copy.

**A node that comes back empty** still leaves its shard waiting for `trust`, as on `c61c1d0`. Its volume may only be mounted late. In `late-mount-is-not-excused` that volume alone has a payment, one other disk is an old copy, and
the two that are up cannot tell that from a wiped disk beside two sound ones.
