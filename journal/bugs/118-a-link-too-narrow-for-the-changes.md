# 118. A repair never ends behind a link that is too narrow for the shard's changes

**Found by** a tester of [bug 31's fix](31-repairs-that-never-end.md#still-open), on real processes. It is open. All that follows was run in the simulator, with four nodes and so one spare.

**How it shows.** A follower dies under 1,000 payments a second, and the spare's link carries 900 kbit/s. A voter behind that link keeps up. But the repair had not ended after 1,200 s, in which 130 MB were sent.
Its learner was given up after 743 s, and the same node began again. So it went with 260 payments a second at 320 kbit/s, and 4,000 at 4.8 Mbit/s, which had not ended after 600 and 240 s. At 400 kbit/s and 8 Mbit/s those ended in 30 and 21 s.
This breaks self-repair (promise 11), and no answer is wrong. The repair ended 25 s after the load stopped, or a second after the link was widened.

**Cause.** A copy ends only once it has sent every change to what it has walked. A plain payment's changes take about 170 bytes, which is three times its entry or more. On a link between those two rates the changes pile up,
until the leader ends the copy to bound its memory.

**A second way to lose such a copy.** At 120 kbit/s under load, the learner was given up about every 14 s. At 80 kbit/s with no load it was given up once, and the second copy arrived. That was not traced, but a link's first window is 64 KiB
and a fragment may be 96 KiB, and such a link does not carry that in the 5 s after which a copy counts as unanswered.

## The attempt that failed

Once the link had fallen behind, and had been given as much as the whole shard, the leader took the rest of the copy into memory at once, and left what followed to the log. That log would come in appends of a megabyte, which hold such a link
for many seconds, so the attempt also began them at 1 KiB, and doubled them while 64 were answered in a second.

It ended the three repairs above, in 109, 76 and 70 s. But it made others worse. Under 2,000 payments a second, the spare's link carried 2 Mbit/s for 80 s, and was then widened:

| each write of the spare takes | the repair takes | with the attempt |
| --- | --- | --- |
| no extra time | 80 s | 81 s |
| 0.6 s | 85 s | 202 s |
| 1.2 s | 90 s | had not ended after 300 s |

The slices in memory had been cut for the narrow link, and only eight may wait for the disk. By reading, the appends to a member whose disk takes over a second would never have grown either, and the copy in memory counted towards no limit of the node's.
A cluster that does not heal once its link is sound again is worse than this bug, so the attempt was dropped. It did nothing for the second way.

**What a fix needs.** Slices that are taken ahead must be large, and be cut into fragments only as they are sent, which takes format 3. Appends must be sized by what the link carries, and not by how soon the member's disk answers.

**Tests.** `known_bug_118_a_repair_ends_behind_a_link_that_is_too_narrow_for_the_shards_changes` and `known_bug_118_a_copy_that_gets_on_is_kept_though_its_first_window_takes_seconds`, in `crates/sim/tests/catching_up.rs`, are expected to fail.
