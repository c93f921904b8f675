# 2244. An earlier version's `promote` waits for ever

**Found by** an independent attack on the fixes of the standby. No release had it in this form.

**How it showed.** Beside an upgraded standby, the last release's command waited with no reason given.

**Cause.** Its orders repeat no report, so they never stand (bug 2004).

**Fix.** Such an order stands while its count has reached four new heights within 5 s. A refusal with a reason was tried first, but a disaster is no time to look for another program.

**Test.** `an_order_of_the_last_release_stands_only_while_its_count_keeps_rising`.

**Cost.** It is weaker than an answer to a report: four writes of that command which had all failed, and then arrived in order, would pass. The rule can go with format 6.
