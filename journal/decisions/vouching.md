# A disk must be vouched for before it counts

**Problem.** Raft assumes that a disk remembers. A disk restored from an old copy does not, and cannot tell. With one
lagging peer it makes a majority that erases a committed payment.

**Options.**

1. *Declare old disks out of scope*, as most systems do. But a virtual machine restored from a snapshot is an everyday event.
2. *Treat every restart as a lost disk.* Safe, but a power cut would lose the cluster.
3. *A witness in memory-backed storage* tells a restart (the disk is checked, and trusted) from a reboot (nothing is
   known). After a reboot a replica is replaced if its group has a leader, and otherwise only a unanimous election counts.

**Chosen: 3.** The rules are at the top of `crates/node/src/consensus/vouching.rs`, and the witness is in `crates/disk`.

## What the first version of the rules missed

Each hole needs a message from before the reboot to arrive after it. All were found on paper.

| hole | rule that closes it |
| --- | --- |
| X asked for votes in term 5, was rolled back, and asks again. The old votes arrive, and X wins with a log that they never saw. | A vote names the run of the candidate that asked. |
| X led term 5, was rolled back, and asks again. Its voters repeat their vote, as Raft allows, and term 5 gets two different entries at one index. | An unvouched candidate gets votes only in a term that is new to the voter. |
| V voted for X, acknowledged entries, and was rolled back. A duplicate of X's request arrives, so V "voted in this run". V is vouched for at X's first entry, while X still counts the entries that V forgot. | The winner names the run of each voter that it counted, and counts only while it is a candidate. |
| X asks in term 5, gets Y's vote, and is paused. Y wins term 6 and commits with V. V is rolled back, and only then gets X's request. X wakes to a unanimous vote, and commits other entries with V. | An unvouched voter votes only if the request names its run, so the whole election is younger than its reboot. |

## Simplification: a boot, not a flag

The first idea was a flag on each replica, set at start-up when there is no witness, which must then survive any
number of further crashes. Instead the disk has a `Boot`, drawn afresh when there is no witness, and each replica
records the boot in which it was last vouched for. Unvouched means "not this boot", so there is nothing to set. A `Create`
names the boot that it was meant for, and the same comparison covers a late one.

## The price

- A rebooted machine's replicas are copied afresh, though its disk is almost always fine. Where every other voter is up,
  a leader could call an election instead, which would be unanimous. Not built: it would cost the shard a pause, where
  the copy costs only bandwidth.
- After a power cut, a group with a voter that never returns waits for `pennyrail trust`.
- So does the first group, if a voter reboots before the group has grown to full strength. Nothing has been served by then.

## Two waits that we tried to remove, and kept

**A power cut in the middle of a swap.** If every node returns, the group elects by itself at each step
(`scripts/disks/power-cut-in-a-swap`). It waits only if a voter never does, and for about 10 ms that includes the one who
is leaving. It is tempting to ask only the three who stay. **That loses money** (`leaving-voter-is-needed`): the `raft`
crate changes its quorum when it *applies* the swap, so the old leader and the leaver can commit a payment that lies after
the swap in the log. Roll the leader back, and only the leaver has it. A million random interleavings did not find this;
it was found on paper, and the script then showed it. Holding payments back during each swap might close it, but a dead
voter has been waited for throughout the 10 seconds before, so nothing would be gained.

The simulated operator now trusts a group only if its *newest* roster has lost a voter for good, so any other wait fails a seed.

**A reboot while the first group grows.** The founder sees a roster of one, and two empty nodes that ask to join. It sees
just the same if its disk is a copy from that day, restored a year later beside two new machines, with the real cluster
out of reach. Going on would found a second ledger under the same name. No rule can tell these apart, so the operator must.
