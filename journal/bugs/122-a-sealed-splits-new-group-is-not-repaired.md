# 122. A sealed split's new group was not repaired while it waited for its giver

**Found by** a tester, on real processes, from a lead of a tester of the core. **Part of it is open.**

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

**Fix.** [Each reason has its own rule](../../docs/internals/vouching.md#the-doubt-of-a-new-group). The leader first asks the archive whether the moving keys have a mark from after the split, and changes no roster if they have.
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
A replica that sleeps from before the activation until an election puts the winner in doubt, which costs a wait if the archive is then away.

**What it does not cover.** The group is not repaired until the archive has answered once, like any shard after [a power cut without it](52-a-power-cut-needs-the-archive.md).
Old copies of all its members pass the early comparison if the true group has stored no mark, or only marks of the last release. They may then change their roster, as [any old copies](05-the-latest-folders-are-set-aside.md) that the archive cannot tell from the latest may.

## What stays open

- Before the upgrade to format 3 the group is not repaired, since a giver of the last release would not find it: `known_bug_122_a_sealed_splits_new_group_is_repaired_before_the_upgrade`.
- The word of where the group is takes no detour through other nodes. So a group that has left all of its first members is not found while none of its nodes can send to any of the giver's. The range waits until one can. The test is `known_bug_122_a_repaired_new_group_is_found_though_it_can_send_to_none_of_the_givers`.
