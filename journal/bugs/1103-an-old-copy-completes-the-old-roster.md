# 1103. After a rebuild, one old copy of the survivor completes the old roster

**Found by** a tester, on real processes, on `e49d634c`. No release had it. **Fixed,** but for case 8 of the fault model.

**How it showed.** A shard was rebuilt, and an account paid all that it had. The survivor's folder was put back, the lost pair started, and the three were cut off from the other nodes. They elected a leader unanimously, and paid the same money again. The store was up.

**Cause.** A winner with every voter read no log mark, and the pair's two outright votes left it in no doubt. That was sound while each later roster was on a majority of the old one. A rebuild writes it on one disk.

**Fix.** A winner that is not in doubt, and has a vote that is not outright, checks the newest log mark before it takes office. The old copy votes only for a request that names its present run, so the reading is younger than its start.
`lost-pair-returns-with-an-old-copy-of-the-survivor` forked under 20 seeds of 20 without that.

**What is left.** In each case the three replicas see the same in two histories, and must serve in the first.

| the three | no rebuild | after a rebuild |
| --- | --- | --- |
| The winner's reading fails. | One node has rebooted during an outage of the archive. Promise 16 says that the shard serves. | The survivor's folder is old, the pair is back, and they reach neither the archive nor another node. |
| All are vouched for outright. | All three were stopped for a while. | The survivor's machine is restored with its memory, the pair is back, and they reach no other node. |

For the first, the choice was to serve: one failed reading, or a damaged mark, lets the winner off. To wait would stop a shard at every reboot during an outage, in clusters that have never rebuilt anything.
For the second, every winner could read the mark. That puts the store into each election, and still misses three machines that all resume under their old leader, since a commit on every voter asks nothing of the store.
The simulator did not fork in that last story, so it is only argued.

Each needs the lost disks to run again. So `rebuild` has the operator declare that they will be wiped or destroyed, and says so when it ends. Two `known_bug_1103_*` tests assert the promise.

## The fence records the rebuild

The table above was too wide. In its first row the store may fail only once, or the fence may be elsewhere and answer. In its second the store may be up. And neither had an end in time.

**Fix.** [The design](../decisions/rebuild.md#the-old-roster). The scripts of both `known_bug_1103_*` tests pass unchanged, and `scripts/old_rosters.rs` has the variants.

**What is left.** The three reach neither the archive, nor the fence, nor a node that knows, and their lease is from before the rebuild. `beyond-the-fault-model/old-roster-returns-with-no-store` shows that fork.
