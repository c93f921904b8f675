# 1821. A leap passed for the outage of the nodes that were stopped, and a hold ended early

**Found by** `leaps` 60000338, once [the calm waited for its hold](1825-the-calm-is-shorter-than-a-hold.md). It broke promise 25. No release had it. **Fixed.**

**How it showed.** A hold of 60 s was closed after 56, and its capture was rejected. Every clock had leapt, the store's too, but one node was up at each leap.

**Cause.** A stopwatch that starts again counts all the uptime since its last record as an outage, and so takes a leap for one. Three timekeepers of five had each been down during some leap, and claimed 5, 6 and 38 s.
The store's clock bore that out. The other two had seen their clocks jump by 36 s. That vetoed an outage which wall clocks had measured, but not one which uptimes had.

**Why nothing saw it.** The random histories of `measure` leap only while every node runs or is paused. In the seeds a hold lasts 1 to 3 s, an hour, or a minute, and the run ended as stuck before that minute was over.

**Fix.** The veto applies to both kinds of outage.

**The price.** If one node is paused while the others are stopped, holds are now late by that time. Every reading is then the same as in the leap. A jump of a node that is no timekeeper likewise takes that much off an outage of the others, as it did off a reboot.

**What is left.** A watcher vetoes only if the poll has its answer. One that is down or cut off by then does not, and nor may one that is not asked in a large cluster.
That is **open**, and `known_bug_1821_so_is_it_if_that_node_is_down_when_the_others_return` shows it.

**An attempt that failed** is in `4a65e9ea`: count no outage while a timekeeper is silent. The hold was then whole, at 63.04 s. But `a_hold_from_before_a_restart_expires_on_time_though_most_nodes_are_gone` lasted 122 s in place of 60,
since the nodes that answer see the same in both histories. So no rule on their readings keeps both halves of promise 25.

**A fix that is left to try.** The watcher leaves a note of its jump at the fence, and an outage counts only once the notes have been read. Every pause of over 250 ms looks like a jump, so the notes need names that change, and pruning.
A watcher that dies before its note is stored is then case 6 of the fault model.

**Test.** `a_hold_is_whole_though_every_clock_leaps_while_only_one_node_watches`, among 3, 5 and 12 nodes. It fails with its planted bug.
