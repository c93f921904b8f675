# 122. A sealed split's new group was not repaired while it waited for its giver

**Found by** a tester, on real processes, from a lead of a tester of the core.

**How it showed.** The giver lost its majority between its seal and the closing parcel, and stayed away for a minute. The new group lost two machines, 30 s apart, while three spares were idle.
The giver came back with three whole copies of the frozen half, and could never hand them to anybody (G11, and so B18). An ordinary shard survives the same faults.
Status asked only for the giver's nodes, and said that nothing was lost while their disks existed.

**Cause.** A group with no marker changed no member, because the giver knew it only by the first members, which `Begin` holds.

**Fix.** From format 3, and from its first parcel on, a new group replaces a voter that has been absent for 10 s. Once its roster has changed, each of its replicas keeps sending that to the giver's voters, in `ReceiverMoved`.
They pass it on to their leader, who sends its parcels to the voters of the highest version. That is a hint. Nothing in the ledger has changed, and nothing undoes a seal.

- Until the first parcel, the split cannot be sealed and the giver may still be making the first members. So they stay, as [bug 1](01-retired-shard-comes-back.md) needs.
- A voter that refuses to follow is not replaced at once, as it is in other groups. Before the seal the giver still aborts, as in [bug 91](91-a-split-is-sealed-on-two-copies.md).
- A replacement is born with the group's anchor and the giver's epoch. So the marker of an abort deletes it, like any first member.
- Status names the silent nodes of a new group that has no majority, beside those of the shards.

**What lost.**

| option | why |
| --- | --- |
| Repair, and let the giver find the group through a first member that is left. | Three restarts in turn leave none. A split that used to end would then wait for ever. |
| Never replace the last first member. | That one may be the next to be lost, and the giver then cannot find a group that has a majority. |
| Let the giver make another group from its frozen records. | The first may already have the closing parcel, and serve. |

**Tests.** In `crates/sim/scripts/hard-cases`: `receiver-outlasts-its-first-members`, which ended stuck without the fix, `receiver-is-wiped-node-by-node` and `repaired-receiver-of-an-aborted-split`.
On real processes, `status_asks_for_the_nodes_of_a_sealed_splits_new_group_beside_those_of_its_giver`.

**Cost.** One new message, in format 3, which only a repaired new group sends. A new group cannot know whether its split is sealed, so one that is later aborted may have made a copy for nothing.
A replica that it has replaced stays on its node until the split has ended, since no route says that it may go.

## The attack on the fix

A tester attacked the first form on real processes, before it landed. In that form only the new group's leader told, and only the giver's leader listened.
The first three faults need a group that has left all of its first members, and the fix had caused them.

| fault | outcome |
| --- | --- |
| A leader in doubt told the giver nothing. So after a power cut the group was never found, though every machine was up. | Mended: `repaired-receiver-is-found-after-a-power-cut`. |
| The group was not found while its leader alone was cut from the giver's nodes. | Mended, since every replica tells: `repaired-receiver-is-found-without-its-leader`. |
| Nor while the giver's leader alone was cut from it. The review of that mend found this. | Mended, since followers pass the word on: `repaired-receiver-is-found-by-the-givers-followers`. |
| After a power cut the group is still not repaired. | Mended later, as below. |

The second and third scripts fail without their mends. The tester's own scripts for the first two faults, and the case that first showed the bug, pass on the final form.

Another tester attacked that form. It held six splits under load on 4 to 7 nodes, while members of the new group were killed, rebooted or wiped 18 times, and all 5,232 payments added up. It also aborted a split whose members had all been replaced and
began another, cut the power of a group that had moved, and finished a split that the last release had sealed. No range had two owners, no handoff stuck, and no orphan stayed.
Outside the fault model, old copies of two first members were activated in place of the group that had moved, in 9 runs of 12. The real group then stayed as an orphan, and nothing was spent twice.
Once, with a group that had moved wholly down, status spoke of its former members. That is mended with [bug 128](128-status-overlooks-a-sealed-splits-new-group.md).

## After a power cut

**Cause.** After a power cut of its own nodes the group is in doubt, and could compare itself with the archive only once it had a marker. A leader in doubt replaced nobody, for two reasons. A replacement is vouched for outright,
so two of them would end the doubt, and let old copies serve. And old copies would get a later roster than the latest folders, whose replicas their route would then delete.

**Fix.** [Each reason has its own rule](../../docs/internals/vouching.md#doubt). The leader first asks the archive whether the moving keys have a mark from after the split, and changes no roster if they have.
Otherwise it defers its doubt: its replicas are vouched for outright, and log that the group is still in doubt. Replacements and later leaders inherit that, so the group serves only after the same comparison as before, or on an operator's word.

| what lost, on paper | why |
| --- | --- |
| No doubt in a group that has never been activated. | Old copies from before the activation say just that, and an old copy of the giver activates them again. |
| Let the early comparison end the doubt. | The true group may store its first mark between that and the old copies' activation. And the last release's marks name no epoch. |
| Make replacements provisional, and compare nothing. | Old copies would change their roster. And a provisional replica is unvouched after any restart, so two crashes and one lost disk would need `trust`. |

An ordinary shard gains nothing from this. It is in doubt only while the archive is away, and then nothing shows that it may change its roster.

**Tests.** `a_sealed_splits_new_group_is_repaired_after_a_power_cut` was the expected failure. It and the scripts `disks/replacements-inherit-a-new-groups-doubt` and `disks/overruled-new-group-is-repaired-once-compared` fail without the early comparison.
The first script also fails if that comparison ends the doubt, or if the doubt is not logged. `old_copies_of_a_splits_new_group_are_not_repaired_once_the_archive_has_seen_its_keys_change` fails if the comparison always passes. There are two planted bugs.

**What its author tried to break it,** all in the simulator.

- In 600 runs a waiting group of three or five had a power cut, and then up to ten more faults: wipes, lost machines, reboots, pauses, crashes, and power cuts in the middle of a repair. A quarter of the splits were then aborted.
  No other group served before the archive was back, and every run ended with its split finished or cleaned up.
- In 300 runs every folder was copied while the group waited, in most after a power cut or a repair, and put back after it had served. Members then fell silent, with the archive there, slow or away, and mostly with the giver down.
  No roster changed, no read was answered, and the latest folders served again afterwards.
- 2,000 ordinary seeds passed, and so did 2,000 of `sleepers` and 500 each of `trust` and `upgrade`.

**Cost.** One more listing of the marks after such a power cut. If the group is activated meanwhile, its comparison waits for that listing to end. The log's record of an overruled group, in format 3, has a third value.
A replica that sleeps through the activation may cost one more comparison, as below.

**What it does not cover.** The group is not repaired until the archive has answered once, like any shard after [a power cut without it](52-a-power-cut-needs-the-archive.md).
Old copies of all its members pass the early comparison if the true group has stored no mark, or only marks of the last release. They may then change their roster, as [any old copies](05-the-latest-folders-are-set-aside.md) that the archive cannot tell from the latest may.

## The attack on the deferred doubt

A tester attacked it on real processes, and found no lost data and no range with two owners.

- After a power cut all three members were replaced in turn with the archive away, and the doubt survived a restart of them all. So it did for a split that was sealed on `c61c1d0`, with the power cut before format 3.
- The doubt survived a real checkpoint on all three nodes, and two restarts.
- In 3 runs on old copies of every folder, no roster changed and no read was answered.
- There were 5 runs with 44 random faults, on 3 or 5 replicas.
- An abort of a group with a deferred doubt was not tried.

The tester found two faults that the fix had caused, and had one lead.

### A sleeper put a compared shard back in doubt

**How it showed.** One follower was killed while the doubt was deferred. The shard was activated and compared, and served. Then the archive went away and the three processes restarted.
Payments got 503 until the archive was back, in 3 runs of 3, though the two others could have elected a leader (D17, G8 and G16).

**Cause.** A candidate took a deferred doubt from any vote, even one that it did not need, and then told it to everybody.

**Fix.** It still does, but drops that doubt again once it makes a quorum with voters that are vouched for outright and have no caveat. It must itself have been such a replica when the doubt reached it, in the same term and with the same roster.

**Why no doubt that is owed is lost.** The network may lose any message. Had it lost every other vote, that quorum would have elected the same leader in the same term, with no doubt, under the old rule too. So the new rule lets no leader serve that the old one could be relied on to stop.
Meanwhile the leader does nothing that one without a doubt may not do. A doubt on which a repair rests has been logged by a quorum, so every election has a vote that carries it, until a comparison or an operator has lifted it.

**Tests.** `a_sleeper_whose_vote_is_not_needed_does_not_renew_a_deferred_doubt` fails without the fix. `a_deferred_doubt_is_dropped_only_by_a_quorum_that_is_vouched_for_outright_and_has_no_caveat` tries five kinds of vote in every order,
for three kinds of candidate among three and five voters. It fails without the fix, if a vote with a caveat counts, which is a planted bug, and if a provisional candidate counts itself. The tester's case now pays, in 3 runs of 3.

**What its author tried to break it.** In 800 random scripts most or all of a waiting group of three or five lost power, and the rest were often away when the doubt was deferred. Members were then killed and paused, around an activation with the archive away.
No group served. Those scripts seldom reach the new rule: with the planted bug only one of them served, which is why the test above tries every order. 1,500 seeds of `sleepers` passed. No second reader has attacked this rule.

**Cost.** Two small records in the logs of the replicas that hear of the doubt before it is dropped.

### A leader with a deferred doubt passed for a lost copy

**How it showed.** Until the activation, the leader's node failed `/readyz`, and status said that it had come back from a reboot, though the group was whole and that node had never restarted (D24).

**Cause and fix.** Every leader in doubt reported itself as unvouched, which is how status learns that a shard waits for the archive. One whose doubt is deferred waits for no archive until it has a marker, and now says so only from then on.
The script `disks/leader-with-a-deferred-doubt-is-no-lost-copy` fails without that. In the tester's case all three nodes are now ready, and the warning is gone.

### A follower that has not heard of format 3

The lead was that such a follower would log its vouching and not the caveat, so that a crash could lose the doubt. By reading, that cannot happen. Only a node in format 3 defers a doubt or tells of one, every packet names its sender's format,
and `receive_packet` takes that up before it reads any message. So the follower's log gets the format, the caveat and the vouching in that order, and a crash cuts only its end. A node of the last release stops at such a packet. Nothing was changed.

## What stays open

- The word of where the group is takes one detour: each replica also tells a random other node, which passes it on once (`repaired-receiver-is-found-through-another-node`).
  A group that has left all of its first members is still not found if no node at all can carry its word to the giver's. The giver would have to send its closing parcel blindly to every node. The range waits. The test is `known_bug_122_a_repaired_new_group_is_found_though_it_can_send_to_none_of_the_givers`.

**A replica that slept through the activation** put the shard back in doubt if its vote was needed, and the shard then waited for the archive. A winner that is vouched for outright, has no caveat of its own and holds the activation
now drops such a doubt. One that was still owed would have come with that entry, and an old copy is not vouched for. Both expected failures, `a_sleeper_whose_vote_is_needed_*` and `a_sleeper_that_decides_*`, now pass.

**The attack on the last mend.** Another tester cut the power of a new group in 20 runs with 3 or 5 replicas, and activated it with the archive away among crashes and pauses. No read was served until the archive was back.
In 4 runs on old copies of every folder nothing was served. An abort of a split whose doubt is deferred was not tried on real processes.

## The rest is fixed

A sealed giver that has not heard from its new group for 2 s now adds one other node, chosen at random, to each detour of the closing parcel. Among many nodes that takes about as many detours as there are nodes for each replica.
The expected failure is now an ordinary test. It costs up to a third more of the detours' paced traffic, while a new group is silent.
