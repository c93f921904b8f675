# 1821. A leap passed for the outage of the nodes that were stopped, and a hold ended early

**Found by** `leaps` 60000338, once [the calm waited for its hold](1825-the-calm-is-shorter-than-a-hold.md). It broke promise 25. No release had it. **Fixed.**

**How it showed.** A hold of 60 s was closed after 56, and its capture was rejected. Every clock had leapt, the store's too, but one node was up at each leap.

**Cause.** A stopwatch that starts again counts all the uptime since its last record as an outage, and so takes a leap for one. Three timekeepers of five had each been down during some leap, and claimed 5, 6 and 38 s.
The store's clock bore that out. The other two had seen their clocks jump by 36 s. That vetoed an outage which wall clocks had measured, but not one which uptimes had.

**Why nothing saw it.** The random histories of `measure` leap only while every node runs or is paused. In the seeds a hold lasts 1 to 3 s, an hour, or a minute, and the run ended as stuck before that minute was over.

**Fix.** The veto applies to both kinds of outage.

**The price.** If one node is paused while the others are stopped, holds are now late by that time. Every reading is then the same as in the leap. A jump of a node that is no timekeeper likewise takes that much off an outage of the others, as it did off a reboot.

**What that left.** A watcher vetoed only if the poll had its answer. One that was down or cut off by then did not, and nor might one that was not asked in a large cluster.

**An attempt that failed** is in `4a65e9ea`: count no outage while a timekeeper is silent. The hold was then whole, at 63.04 s. But `a_hold_from_before_a_restart_expires_on_time_though_most_nodes_are_gone` lasted 122 s in place of 60,
since the nodes that answer see the same in both histories. So no rule on their readings keeps both halves of promise 25.

**The second fix.** A node whose jump no check has borne out within 500 ms stores it in `leases/leaps` at the fence. An outage counts only once its leader's node has read that, and each note of a node that has not answered vetoes as its answer would.
It is one object with the latest 16 watchers, which is read and rewritten. Notes with names of their own would need pruning, and a listing, which may lack one for 3 s. Nodes of 0.3.0 ignore the object, so it needs no new format.

A first version read it at every start. That one more event dealt runs without any fault afresh, and two tests that pass narrowly then failed. A node on a new disk now reads it only when it needs to.

**Its cost.** One read of the fence after a restart. A starved node whose check takes over 500 ms after a stall writes a note, and if it is down after an outage within the minute, holds are late by its stalls.

**What stays open.** A watcher may die before its note is stored. The fix first put that in case 6 of the fault model, which would have narrowed it, so it is a known issue instead. No fix closes that window, though one could shorten it. Until n1 has told anybody, n2 and n3 see just what they would after a true outage in which n1 died, and there they owe the hold's end. A note that is written at once would only shorten the window, at a write for every stall.
[Three other gaps](2330-two-watchers-of-two-leaps.md) have been closed.

**On real processes,** among four nodes, a hold of 40 s lasted 20.5 s on `0765af22` after a leap of 20, and 40.5 s with the fix.

**Tests.** `a_hold_is_whole_though_every_clock_leaps_while_only_one_node_watches`, among 3, 5 and 12 nodes. It fails with its planted bug.
So does `so_is_it_if_that_node_is_down_when_the_others_return`. `a_node_leaves_word_at_the_fence_*` checks the note on real processes.
`known_bug_1821_*` shows the watcher that dies too soon. The fix caused [bug 2320](2320-a-note-from-tomorrow-makes-holds-late.md).

## Two watchers, and a third leap that both see

n1 and n2 each saw one leap of 20 s while the other was down, and then both saw a third. Each had jumped by 40 s and missed 22, so they passed for one watcher, and the hold ended 20 s early.

**Fix.** A reading also has the sum of its jumps' squares. Two readings of one stopwatch then give a least length for its longest jump between them. A jump that is longer than the other node's outage is shared. The rest may be distinct, up to that outage.

| option | verdict |
| --- | --- |
| Take any outage for another leap | It needs no new field. But after one shared leap and a restart, holds would be late by that restart, which three tests forbid. |
| A reading has its longest jump | It may be from before the anchor, and would then make two short jumps pass for one. |

**Test.** `so_is_it_if_those_two_then_watch_a_third_together`, with a planted bug.

**Cost.** A field in format 7, so the fix needs `pennyrail upgrade`. After several shared jumps and a restart of all nodes, holds are late by all but the longest jump, or by the outage if that is less.

**Still open** is the watcher that dies before its note is stored. The first 500 ms of that window are a choice, as a second reading has said. A node that already hears no peer could skip them, at no cost. That has not been built, and the look and the write would remain.
