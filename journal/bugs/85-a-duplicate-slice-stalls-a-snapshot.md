# 85. A late duplicate of its first slice stalled a snapshot for good

**Found by** the simulator's seeds: 441 and 3443 of `--faults clocks`, while [bug 77](77-entries-dated-a-second-early.md) was fixed.

**How it showed.** Thirty seconds after the last fault, a follower had still not caught up. Its leader sent the same slices ten times a second, and it answered each time. The shard served, with one copy too few.

**The cause.** The follower had dropped the copy after a silence. A late duplicate of the first slice then began it again, under the same id. So it asked for the second slice, which the leader no longer kept, since it had been acknowledged.
The leader took only a count of zero for a lost copy, and any other answer for a sign of life.

**The fix.** An answer that counts fewer slices than were acknowledged is no sign of life. So the copy times out, and another begins. It cannot be taken for a loss at once, since an old answer that was overtaken looks the same.

**The test** is `a_member_that_wants_a_slice_...`, in `crates/node/src/replica/snapshot/send.rs`. No script can have one packet alone come twice. Both seeds pass.

**What it cost.** Nothing.

**What was tried to break it.** Further seeds of `--faults clocks`, in which packets often come late or twice.

**On real processes.** A wiped follower was paused or cut off, one way or both, for 1 to 11 s after its snapshot had begun, and was ready within a second of its return in all 19 tries.
The late duplicate itself was not staged, and was checked only by reading.
