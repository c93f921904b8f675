# 1101. After a rebuild, `trust --without-archive` lets the lost pair serve

**Found by** a tester, on real processes, on `ea51973c`. No release had it.

**How it showed.** Two replicas were cut off from the other nodes and the store, and their shard was rebuilt from the third. The operator then ran `trust --without-archive`. The pair read an old balance, and spent it again.
It was the same when the pair started again during an outage of the store and of the survivor, and status itself advised the command.

**Cause.** A rebuild leaves two rosters with disjoint majorities. Only log marks keep the old one from committing, and an overruling is leave to commit without them. [The design](../decisions/rebuild.md) had considered only an overruling before the rebuild.

**Fix.** The command reads every node's status first, and passes over a replica if another has a later roster, a later owner of its keys, or is rebuilding its shard.

**What is left.** If no node of the rebuilt shard answers the operator, the pair and the operator see just what they would had the third replica merely died. The command's help, status and the guide now ask for that word too.
Giving up the lost disks would not change that, since a pair that is cut off hears of no fate either.

**Cost.** A sound winner that has not yet learnt of a roster's commit is passed over too, until it has.

**Test.** `rebuild::the_pair_that_a_rebuild_has_done_without_*` fails without the fix.

## The fence records the rebuild

A pair that has heard of [the record](../decisions/rebuild.md#the-old-roster) has no leader to overrule, and the command's node asks for it first. The script of `known_bug_1101_*` passes unchanged.
What is left needs the fence to be out of reach too, ends with the lease, and takes a false word.
No test fails without the command's own search: in each that was tried, the pair had already heard of the record.
