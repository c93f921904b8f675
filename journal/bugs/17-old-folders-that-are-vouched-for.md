# Bug 17: old folders that are vouched for, and a replaced cluster that goes on

**Found by** the review of `c61c1d0`.

## A witness, or `trust`, vouched for an old folder

**How it showed.** These were listed as limits, and no test showed them. Each now has a script in `crates/sim/scripts`. In all of them a payment is committed on two replicas of three. One of
those two goes back to before it, the other is cut off, and the old folder and the laggard spend the money again. Every script failed with `replicas differ` or `two leaders`.

| case | script | now |
| --- | --- | --- |
| A disk or its clone runs elsewhere, and the original returns to a witness that cannot see that (NFS, ZFS, Btrfs, Linux before 5.15) | `disks/clone-ran-elsewhere`, `disks/clone-is-known-to-a-later-member` | fixed |
| `trust` for a copy from two or more boots ago | `disks/trust-refuses-a-copy-from-an-earlier-boot` | fixed, if a replica that is up has heard of a boot that the copy lacks |
| A machine is restored with its memory | `beyond-the-fault-model/machine-restored-with-its-memory` | beyond the fault model |
| `trust` for a copy from the last boot | `beyond-the-fault-model/trust-in-a-copy-from-the-last-boot` | beyond the fault model |
| A clone is given `trust` while a replica is away, and then the original returns | `beyond-the-fault-model/clone-trusted-elsewhere` | beyond the fault model |

**Cause.** Only the machine's own witness and the operator judged a folder. Its fellows knew more, and were not asked.

**Fix.** [Replicas remember each other's boots](../../docs/internals/vouching.md#when-a-witness-is-wrong-boots), as [witnesses.md](../decisions/witnesses.md#a-disk-that-is-put-back-as-it-left) had proposed.
The old folder finds out for itself, from the first message of any election, so the rules for counting votes are unchanged. Boots are random and have no order, so each replica numbers its own.

Two designs lost on paper. One number for the whole group, the term of its last unanimous election, would unvouch sound replicas after an election that failed half way. Not vouching at all
on such storage would make every restart there a reboot, and still miss a clone.

**Tests.** The scripts above. `crates/node/src/consensus/tests/interleavings.rs` now also puts a disk back as any earlier boot left it: without the fix, its run 5,120 commits two entries at one index.
`sim seeds --faults clones` moves volumes on storage that hides it. There are two planted bugs.

**A bug in the first version.** Seed 3175 of `--faults trust` put one copy back twice, so that two boots had one number, and each fellow kept the one that it had heard first. The copy was vouched for by an election, heard of its
rival only afterwards, and could then not be trusted when another disk was destroyed. A fellow that hears of both now passes on that the number is contested, so the copy learns that before it votes. The test is
`a_candidate_tells_an_old_copy_of_a_rival_boot_that_only_a_third_replica_knew`. A rival's packet that comes only after the election is passed over, since that rival cannot have been elected too (`a_late_packet_of_a_dead_rival_costs_no_replica_its_vote`). After `trust` or a restart it still costs the replica its vote, until it is replaced.

Seed 5509 of the same family showed that `trust` also vouched for a replica that had applied its own removal. It could not vote, so no harm came of that. It is now passed over, which
`a_replica_that_has_applied_its_own_removal_is_not_trusted` checks.

**What was tried to break it.** A second reader rebooted an old copy twice while it was cut off. It numbered each boot, so it seemed later than the boot that its fellow remembered, was trusted, and spent a balance again.
A replica now numbers a boot only once it has heard from a fellow, and so after it has been told what it lacks. The script is `disks/trust-refuses-a-copy-that-has-rebooted-alone`. With that, 1,200 further seeds of `clones` passed.
A third reader saw that script fail without the fix, and played three variants under 20 seeds each: the copy is trusted in each of its lonely boots, it hears its fellow but is not heard, and the reverse. Each time it was refused
once it had met its fellow, and the balance was spent once.
The test of seed 5509 fails without its fix.

**Cost.** Format 3 has a new message and two new records, and a cluster is not protected until it writes that format. A leader's messages carry about 25 bytes for each member that has been
through a reboot and is still there. A replica that is known to be an old copy cannot be trusted, so if one of the other two is gone for good, that shard has lost two disks and stops. Status then says `no_majority`, and does not ask for `trust` (`status::it_does_not_ask_for_trust_that_would_pass_over_a_known_old_copy`).

### What no rule can see

Each of the last three scripts must end in `replicas differ` or `two leaders`. Since `trust` [names the disk that it gives up](../decisions/lost-disks.md), a trusted copy takes two harmed disks of three, and the disk with the payment is kept.

In each of those cases, take the two replicas that can reach each other, with their disks, witnesses and memory. There is a second history in which they hold the very same bytes, and hear the same things from then on.

| case | the harmless history | what the ledger owes in it |
| --- | --- | --- |
| restored with its memory | The leader was cut off just before the payment came. | A new leader within a second (promise 8). |
| `trust` for a copy from the last boot | The power went just before the payment came, and the third node never returns. | Service after `trust` (promise 10). |
| a trusted clone | The node was only stopped and started, and the third is cut off. | Service, since two of three are vouched for. |

Whatever they do in one history they do in the other. To refuse is to break that promise whenever one node of three is away. Only something outside the pair could tell, and it would have to be written before every answer and read before every
election: a third acknowledgement, or the archive on the path of each payment. Then one failure would stop the shard. [The archive's marks](../decisions/rollback.md) do catch these cases once the payment has been archived, some seconds later.

A second reader doubted this, and found nothing to fix. The argument speaks only of what the pair can do, so the other side was tried too, on paper. A trusted clone's group could store a mark before its first answer, since it waits
for the archive anyway. But the pair is vouched for, and must not wait for the archive (promise 16), so the second payment would still be answered before the marks came. The same holds for the marks that there are: they stop the pair, but only after its first answers.

The same goes for two old copies that each hold a replica of one roster, with the node that slept since: they are that roster after a power cut. That is why the fault model counts a copy against the roster of its day.

**`trust` by replica id was not built.** The journal had suggested it, for a replica that lies beside its replacement. It would only move the operator's word to another place. If the replacement was placed after the copy was put back,
the entry that added it was committed without the old replica, so a majority of the others holds all that it has forgotten. If the copy holds both, it is the second open case.

### The evidence was erased

**Found by** an independent reading of the known limits, which restored one of three real processes with its witness, on `158f405f`. A balance was spent twice. The replica with the first payment came back, and status found nothing.

**Cause.** Raft assumes that no committed entry is ever contradicted. It acknowledges an append below its commit index unread, and a snapshot then replaces the log.

**Fix.** `consensus/forks.rs` compares each append with the committed entries. Two committed entries of different terms at one index prove a fork, whatever the terms of the two replicas.
The replica then [keeps its state, and stops the shard](../../docs/internals/vouching.md#when-a-log-has-forked). The leader does that with the `Compare` that old copies get, so every replica, status and a salvage already know what it means.
**This does not prevent the second payment.**

**What lost.**

- To act on any difference from a leader of the present term. A pre-vote can raise a commit index without raising the term, so a deposed leader could have stopped a sound shard.
- A new message to the leader. It would have worked only after the upgrade.
- To stop the node. Its other shards would lose a voter, and the fork would replace it and serve on.
- The first version rejected every append. Raft answers each heartbeat response with an append, so the two replicas sent each other ever more, and the test never ended.

**Cost.** A comparison of terms for each appended entry. A forked shard now needs a salvage, where it used to serve on.

**Tests.** Two in `crates/sim/tests/suite/forks.rs` fail without the fix.

**Still open.** A replica that was replaced or merged away during its absence deletes itself on hearing the route, and one that is sent a snapshot before any append takes it
(`known_bug_17_a_contradicted_replica_is_kept_*`). Both need the leader to know the first index of each past term, which no snapshot holds.
A restored *leader* that goes on in its own term forks the log with equal terms, which only a hash chain would show.

### The second payment is prevented

"What no rule can see" was wrong to say that the archive would have to be written before every answer. It is needed only when a voter goes. [Stand-ins](../decisions/stand-ins.md) has the design, its cost, and the three cases that stay open.
The tests are in `crates/sim/tests/suite/reverted_machines.rs`, and the script is now `disks/machine-restored-with-its-memory`.

### The three cases are closed

[Log marks](../decisions/log-marks.md) have no timer, and cover each commit. A test for each case, in `reverted_machines.rs`, failed without them. On real processes `scripts/stand-ins/revert.py` no longer shows the bug.

**The erased evidence stays open, but one harmed replica can no longer cause it.** A fork now needs most of a shard's machines to be reverted. An overruled group replaces nobody until the marks have judged it, and `trust` keeps the disk that it gives up.
A record of where each term began would not end it: a replica is deleted on hearing a route, whose group may have been merged away since, so that nobody is left to ask. It would have to be kept for ever.
`known_bug_17_*` now needs an archive that discards its log marks.

### The evidence is kept

The record that "would have to be kept for ever" already is: the ledger's history. Before a replica that was away is deleted, or overwritten by a snapshot, `replica/erasure.rs` looks for its last unarchived entry.
It looks in the snapshot, at the same position of the same bucket, and otherwise asks the account's present owner for that millisecond of its statement. Another entry there, or none, contradicts the replica.
No leader writes to a replica that was replaced, so it then rejects the leaders that its routes name for its keys.

- **A statement, and not a look-up of the key.** A lost credit has no key at its payee, and a key that was sent again after the fork has an outcome in both histories.
- **Not a bookmark.** It would be one read, but a wrong position and a damaged file give the same error, and a false alarm stops a shard for good.
- **Set aside, where it cannot be checked.** A shard that answers no look-up may need this very voter, as while the archive is away. At first the snapshot then went ahead, which a second reader showed to be needless.
  The replica now saves itself, and logs that file under a new id that no roster has. It is then a removed replica like any other.
  Seed 2161 left that file behind, when the voter was deleted in the same turn.
- **A wrong first version** judged every snapshot. One that the log has overtaken rightly lacks the last entry, and 1 seed in 30 of `misdated-salvage` stopped a sound shard.

**What is left.**

- A snapshot that cannot be checked goes ahead if the disk has no room to set the old state aside.
- "Last" goes by the entries' times, so a fork within one millisecond of the replica's last entry, or just before the clocks stepped back, may be missed. So may an entry behind 64 other records of its bucket.
- Holds, freezes and openings that no payment followed are not looked for.

**Cost.** One statement for each replica that is deleted unawares with unarchived entries. Its node holds it until then, so a drain may wait for that shard.

**Tests.** Five in `crates/sim/tests/suite/forks.rs`, with three planted bugs. The rollback itself is in the fault model.

## A torn sector

**How it showed.** The log wrote its last block again with each sync until it was full, and a segment's first records shared a block with its label. A disk that destroys the sector that it is writing when the power goes
thus lost records that had been acknowledged, or the whole segment. A power cut strikes every replica at once. The simulated disk only kept or dropped new bytes, so no test could see it.

**Fix.** Each sync begins a new block, and so do the first records of a segment that the head already names. Readers already find a record by its salt, whatever lies before it, so the layout is the same. The node counts the empty rest of each block
towards its next checkpoint, so the log's bound holds. The test is `a_power_cut_that_destroys_the_block_being_written_loses_nothing_that_was_synced`, in `crates/disk/tests/recovery/crashes.rs`.

**Cost.** The log writes no more bytes than before, but keeps them: at least 4 KiB for each sync. A node that syncs 1,000 times a second reaches the 256 MiB of a checkpoint in about a minute, however small its writes.
What those checkpoints cost in CPU and latency has not been measured.

**During a start.** A start wrote the last sync's records again where they lay, since after a failed sync only the kernel's cache may have them. A power cut just then could destroy them.
It now writes what it has read of the last segment to a new file, syncs that, and renames it over the segment. That is simpler than a doublewrite buffer: there is nothing to put back, and the last release
reads the folder after a crash at any step. It costs up to a segment of writing, about 16 MiB, at each start. Three tests beside the first fail without it: they cut the power at every step of one start, of two, and at random.

**What was tried to break it.** A second reader killed a node at three sizes of its log, up to a segment of 16 MiB, and filled its disk to the last 8 KiB. It started, since the copy takes the place of the spare segment, and the last release then read the folder.
With no space at all neither release starts. By reasoning, a last segment that has outgrown its spare needs the difference free. The witness goes by the head's inode, which the copy leaves alone.

Nothing else is written in place once it is synced. The head is replaced by a rename, a snapshot grows by whole blocks, a segment is labelled only while the head does not name it, and the witness is in memory.

## A replaced cluster that cannot reach the archive

### How it showed

`init --restore --replace` leaves a fence in the old archive, and nowhere else. On three processes, of which two had lost their way to the archive, the third stopped, and the two went on as a majority. With all three
cut off from it, all went on. Either way the old cluster and the new one could each spend the same balance.

### What was fixed

- A node that sees the fence sends `PeerMessage::Fenced` to every node that it knows before it stops, and each of those does the same. So one node that reaches the archive stops all that it can reach, directly or not.
  That takes format 3. Test: `backups::one_node_that_sees_the_fence_stops_those_that_cannot`.
- The message was first sent once, so a lost packet, or a node that was restarting, missed it. It is now repeated for 3 s, in which the node does nothing else, and again at every later start. Under the guide's `Restart=always`
  that never ends. Waiting for acknowledgements was not chosen: after a disaster most nodes never give one, so the survivors would never exit. Without a supervisor, a node that is away for all of those 3 s still misses it, which is the case below.
  Tests: the two in `crates/node/src/backup/fence.rs`, and `backups::nodes_that_were_down_when_another_saw_the_fence_are_stopped_by_its_next_start`. It costs 3 s before a fenced node exits.
  A second reader fenced three nodes under calls to six HTTP paths. No read or transfer that was sent after a node's last write was answered. Readiness and status were, for 0.15 s more. At a later start nothing was answered,
  and an empty node at a fellow's address was not stopped.
- Since [bug 3](03-doubt-runs-out.md), an old cluster whose machines are switched on again serves nothing until it has read the archive, and so has seen the fence.

### Nodes that hear from nobody

Old nodes that hear nothing from the archive, or from any node that does, receive the very same messages in an outage as in a replacement. We first took that to mean that no fix was possible, since they had to serve through any outage.
That promise was given up instead: they hold [a lease](../decisions/fence-lease.md), and the replacement waits it out.

The tests are `leases::a_replaced_cluster_that_cannot_reach_its_fence_has_stopped_paying_when_its_replacement_begins` on real processes, `crates/sim/tests/suite/leases.rs`, and the seeds of `--faults fence`,
which fail if the old cluster answers a payment that was made after the wait.

### Testing of the log marks

Their first form is in the commits `69ea7374..072506cd`. A rolling upgrade and four checked records passed on it. Independent testing on real processes found four bugs, which were mended before it was taken:
[610](610-a-stale-waiver-spends-twice.md), [611](611-a-returning-voter-never-gets-its-snapshot.md), [612](612-a-provisional-laggard-outdates-the-shard.md) and [613](613-a-damaged-mark-stops-a-majority.md).

## Every kind of record is kept

**What was left** is listed under "The evidence is kept": no room, no change of balance, a tie of times, and an entry behind 64 other records.

**Fix.** A replica looks for the last record of each bucket that changed in its last millisecond, by its position, with the new `Query::Placed`. The owner reads that position from memory, or follows the bucket's catalogue to a file.
Nothing there knows a kind of record. A snapshot that can be neither checked nor set aside waits, and the look-up is repeated. With over eight records to look up, the old state is set aside at once.

**What lost, on paper.** The change feed lacks rejections and refunds' marks. A digest of the record in the query would save the answer's bytes, but a later version that hashes another field would then stop a sound shard for good.

**Price.** A shard that needs this voter, with its archive away and that disk full, waits. Until the upgrade the old look-up is used (`erasure/format5.rs`).

**Not looked for.** A change that writes no record of history: a cleared cap, an order or a token. It is noticed only if a record follows it.
A snapshot must now also have the replica's standing orders (`forks::a_replica_with_a_lost_token_*`). A replica that was replaced is still deleted, since no look-up asks for orders: `known_bug_17_*` shows that.

**Tests.** The two that were `known_bug_17_*`, which failed before. No test has a fork within one millisecond.

## A replaced replica's last order

A fix is left for `known_bug_17_*`, and has not been built. Before it is deleted, a replica that was away could ask the first key's leader, through its log, whether that has its last order, as a snapshot must. It needs a new question in format 7.
A wrong "no" would stop that shard for good, and every such deletion would wait for its leader, to notice harm that is beyond the fault model.
