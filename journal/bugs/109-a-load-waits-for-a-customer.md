# 109. A customer who kept paying a distributor kept every load from ending

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** An account paid 1 to a load's distributor some 200 times a second, with a token of only `pay`. `pennyrail load` then funded nobody and printed nothing, until it was killed. No money was lost.

**Cause.** A load emptied its distributors until it had once seen all of them empty, and anybody may pay to one.

**Fix.** The reserve's money reaches a distributor only in a load's own series. So it is enough that each distributor has paid back the whole balance that was read, and that none of those series has moved meanwhile.
A return counts only if its key was still unused after the reading, since another run's could be replayed.

**Test.** `a_load_ends_though_a_customer_keeps_paying_its_distributors`, in `crates/client/tests/scripted_node.rs`, fails without the fix. It also has a load that the reserve cannot fund, which looped for the same reason.

**Cost.** One more look-up for each distributor that holds something. What a customer pays after the last reading stays with the distributor, until the next load gives it to the reserve.

**What was tried to break it.** Another tester reran the first case, which now ends in 0.2 s, and ran 73 loads, up to 16 at once, with kills, pauses and payments to all 64 distributors. The reserve added up exactly.
Once 7 of 16 took over 40 s, on a crowded machine. With a longer limit all 16 ended in 20 s.
