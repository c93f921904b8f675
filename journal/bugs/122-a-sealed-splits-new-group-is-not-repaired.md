# 122. A sealed split's new group is not repaired while it waits for its giver

**Found by** a tester, on real processes, from a lead of a tester of the core. **It is open.**

**How it showed.** The giver lost its majority between its seal and the closing parcel, and stayed away for a minute. The new group lost two machines, 30 s apart, while three spares were idle.
The giver came back with three whole copies of the frozen half, and could never hand them to anybody (G11, and so B18). An ordinary shard survives the same faults.

**Cause.** A group with no marker changes no member, because the giver knows it only by the first members, which `Begin` holds.

**Test.** `known_bug_122_a_sealed_splits_new_group_is_repaired_while_its_giver_is_away`, in the simulator.

**What is fixed.** Status asked only for the giver's nodes, and said that nothing was lost while their disks existed. It now also names the silent nodes of a new group that has no majority,
if one of that group's nodes answers: `status_asks_for_the_nodes_of_a_sealed_splits_new_group_beside_those_of_its_giver`.

## The attempt

From format 3, and from its first parcel on, the new group replaced a voter that had been absent for 10 s. Once its roster had changed, its leader kept telling the giver's voters where it was, by one new message.
A replacement was born with the group's anchor and the giver's epoch, so the marker of an abort deleted it like any first member. The ledger was not changed.

That passed the script, the first case on real processes, and 2,500 fresh seeds. A tester then found three faults in it.

| fault | what a fix needs |
| --- | --- |
| A leader in doubt told the giver nothing. So a group that had left all of its first members, and then lost power, was never found, though every machine was up. The attempt caused this. | Every leader must tell the giver. That was tried, and passed in the simulator. |
| Such a group was not found while its leader alone was cut from the giver's nodes. The attempt caused this too. | Every voter must tell the giver, and the latest roster must win. That was not tried. |
| After a power cut the group was still not repaired. It is in doubt until it has a marker to compare with the archive, and a repair would end that doubt. | The group must compare itself without a marker, or a replacement must inherit the doubt. Neither was tried. |

So it was left out. These lost on paper:

| option | why |
| --- | --- |
| Repair, and let the giver find the group through a first member that is left. | Three restarts in turn leave none. A split that now ends would then wait for ever. |
| Never replace the last first member. | That one may be the next to be lost, and the giver then cannot find a group that has a majority. |
| Let the giver make another group from its frozen records. | The first may already have the closing parcel, and serve. |
