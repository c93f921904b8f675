# 652. A count that is a little beyond most clocks shortens a hold

**Fixed in format 6** by [logged time](../decisions/logged-time.md): no node's count is compared with a date. `known_bug_652_*` is now `so_is_it_if_that_node_has_missed_a_small_step_back_of_most_clocks`.

The rest is as it stood before.

**Found by** seed 710813 of `passing`, once [the judge wanted lifetimes](396-checks-ask-less-than-the-promises.md) beside wrong clocks. It ran on a draft of that change.

**How it showed.** The leader's clock stepped 189 ms back, and a follower's two minutes. A hold was opened, and the leader died. The hold was closed up to 180 ms early. In a script it is 800 ms.

**Cause.** The leader's clock was the middle one, and within a second of the right one. So its check confirmed it, and the hold got no timer. The third node had made no check since, and expired the hold by its own, right count.

**Fix.** While a check finds a count 50 ms to 1 s beyond the majority, a new hold gets a timer, and no timer becomes a deadline. That ends with the other node's next check.

**Cost.** A timer for some seconds, only beside a wrong clock.

**What was tried.** To make all entries wait out that lead lost on paper, since one fast clock would delay every payment.

**What is left.** A node that does not answer that check can still have such a count. `known_bug_652_*` shows it, and is expected to fail.
No fix of that was built. Holds could keep their timers until every node has answered, but beside a dead node they would then all have [bug 445](445-a-hold-from-a-minority-outlasts-an-outage.md), and a restart would forget the reason.

**Test.** `a_hold_is_whole_though_most_clocks_are_a_little_behind_*` failed without the fix.
