# Writes that arrive late

A store may apply a write long after its sender has given up or been killed. Bugs [2002](../bugs/2002-a-late-link-makes-two-live-ledgers.md) to 2005 and 2170 all came from that. The options were weighed on paper.

`Store::replace` now takes the reason for which an overwrite is safe, so a search for `Unordered` lists those that are not.

| what | choice | what lost |
| --- | --- | --- |
| A replacement's wait | Attempts only lengthen it, each with a link of its own. The old fence's closing link then sets it. | Nodes read the closing link themselves: they would need the right to read the old fence, and its place for every later restore. Found the new fence after the closing: a kill in between leaves a ledger with no fence. |
| Orders and reports | One object each, with a version inside. | A chain of objects: several a second, for ever. |
| The mirror's progress | Create-only versions, found by exponential search. An old one is blanked, and never deleted. | Write a file only after all below it: the first copy would hold the whole graph in memory, and lose it at a restart. A marker for each pending file: that rests on listings, which may lag. Delete old versions: a late create would then succeed. |
| Who has founded | A note after the folder is written, and before a node runs on it. | A note before the folder: a kill in between leaves a cluster that nobody may found. |

## What is still unordered

The notes of a move (`leases/generation`, `leases/latest-generation`, `leases/moving-from`) are read by nodes of format 6, so they have no versions. To do harm, a write of one move must arrive after a second move to the same place. A standby's withdrawal of an order can only cause a refusal.

## The simulation

`crates/archive/src/simulation/late_writes.rs` kills each command at each of its writes in turn, and delivers that write later. Its first form drew a new seed for each number of writes. The count of earlier writes then varied, it stepped over the one that mattered, and it passed with bug 2002 in place.
It runs the fence, the orders and the copying of history. The standby's own loop runs only on real processes.
