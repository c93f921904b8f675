# 77. An outcome can be dated about a second before it was asked for

**Found by** the simulator's seeds.

**How it showed.** A search of ordinary seeds from 7,000,000 on `b1216dc7` was stopped at about its 30,000th, and three had failed. In each a payment's record was dated 0.3 to 1.3 s before its first call, which
the rule of [bug 6](06-holds-expire-early.md) forbids. A new kind of run, `--faults clocks`, has only pauses, late and repeated packets, and a minority of wrong clocks. It showed the same in 26 of 1,500 seeds.

**The cause.** The latest end of the interval was worked out afresh at each review, from each peer's last packet, so it could go back.

| seed | what happened |
| --- | --- |
| 7014410 | Every wall clock was right. The leader had been suspended, so the time that it kept was behind. Packets from a stalled link agreed with that time, and it took its own wall clock for the wrong one. |
| 7019048 | The leader's wall clock was 0.6 s behind. Old packets came a second time, were most of the clocks, and replaced its trusted time. |
| 7029068 | The leader's wall clock slipped back, and its monotonic clock slowed to a quarter. The slip hid how far the first then outran the second, and newer packets waited for the next review. |

**The fix** is one rule, in `cluster/watermark.rs`: **a packet that comes unasked can show that a time has come, but never that one has not.** A node keeps a watermark, which runs on by the faster of its two clocks and
rises with the latest end. A packet that overtakes it brings a review at once. Only the answers to a challenge take it back, and no further than their measured delay allows. While it is over a second ahead, and after a step
of the node's own clock, entries wait for those answers. A challenge is no poll: it goes to the peers that the node hears, and at worst needs only as many answers as a commit does, so it stops no shard that has its majority.

**The tests** are `a_machine_that_wakes_to_old_packets_...` and the four after it in `crates/sim/tests/hold_clocks.rs`, each in formats 2 and 3, and `a_minority_of_wrong_clocks_...` in `crates/sim/tests/seeds.rs`.

**What it cost.** A round trip before the next entry in those two cases, or half a second if the answers disagree. No format changed. A date may be up to 50 ms ahead for ten seconds after a clock has wavered.

**What was tried to break it.** Seeds of `--faults clocks` found these holes in earlier versions, and also [bug 79](79-a-leap-of-both-clocks-expires-holds.md) and [bug 85](85-a-duplicate-slice-stalls-a-snapshot.md).

| seed | hole | fix |
| --- | --- | --- |
| 1311, 1542 | The wall clock gained on the monotonic clock, and was set back before the next review. The gain was lost. | The watermark keeps it. After any step the node asks. |
| 1940 | The only answer agreed with the watermark, and was ignored because it disagreed with the kept time. | Such an answer upholds the watermark. |
| 1651 | The first answer came from a peer with a wrong clock, whom the same old packets had misled. | For half a second, most of the clocks that are heard must answer. |
| 2115 | A node that had just started went by the time that one wrong peer had kept, though no wall clock agreed with it. | A kept time that the median does not bear out rules out no later clock. A challenge after a step goes to the peers that were heard before it too. |
| 10328 | A wall clock was set back during a suspension, by a little more than that lasted. A poll from before it then overruled a peer's fresh clock. | No poll counts after a jump of over 50 ms. |

**A poll from before a freeze** was a further hole. **Found by** a tester of this fix, on real processes. With one node of three dead, a poll succeeded, and then the leader's machine was frozen for 4 s with both of its clocks.
Payments that came through the follower were dated 4 s early for up to 1.5 s, and in format 2 a hold of 14 s was closed after 10. A poll became stale only when a packet differed by over a second from the one before it,
and the packets that had waited climbed in steps of 0.1 s. So the old poll overruled the follower's right clock.

Now **a poll overrules only the clocks that were far ahead of it when it began.** One that gets there later, in any number of steps, calls for a new poll. That costs entries a round trip, or half a second if the poll fails.
To measure each peer's rise against a second was considered, but a peer that was 0.9 s ahead is overruled after a rise of 0.2 s. The tests are `a_poll_from_before_a_freeze_dates_nothing_early` and the one after it,
in both formats, and `a_poll_overrules_only_...` in `cluster/clock.rs`. The tester's script then showed no early date and no short hold in nine freezes, and 3,000 ordinary seeds and 3,000 of `--faults clocks` passed.

A node cannot notice that both of its clocks have stood still until a fresh packet comes. That is what is left of bug 6.

**On real processes.** Clusters of 3 to 7 nodes took payments and holds while a minority of clocks stepped, leapt or stood still, and nodes were killed, paused or cut off; beside one wrong clock no failover or restart kept a payment waiting for a second.
The one hole that was found is the poll from before a freeze, which is described above.
That mend was attacked on real processes, with 3 and 7 nodes: a peer's clock hovered around a second ahead, crept or ran fast, and no hold was short, nor did a payment wait for more than half a second or so.
Beside a dead follower, freezes of the leader and both its clocks for 2 and 4 s dated nothing early, where before the mend they did by their whole length. Six of eight freezes of 0.2 to 1.1 s still dated payments up to 0.4 s early, but only those sent before the leader woke or within 0.02 s after.

**Since [holds count time](../decisions/counting-time.md).** The watermark is gone, and its rule is general: only answers to a question move a node's time, either way. Any other packet can only call for a check.
