# 1823. Clocks that had lost 200 to 250 ms went on dating entries

**Found by** `reverts` 60000649. A payment was dated 226 ms before its call, where [the clocks' page](../../docs/concepts/clocks.md) allows 200. Promise 30 held. `7e23de0a` has the same limit. **Fixed.**

**Cause.** The leader's machine had been reverted by 228 ms. Entries wait for a check only once a peer is ahead by a whole gap, which is 250 ms. Less than that begins a check and keeps the date meanwhile, and this check waited for a node that was cut off.

**Fix.** Entries wait from 190 ms on. A peer that stays ahead is remembered as before, so it costs one check.

**What is left.** A packet's delay hides as much of the lag, so over links of more than 10 ms a date can still be that much earlier than 200 ms.

**Test.** `a_missing_answer_does_not_uphold_clocks_that_are_over_200_ms_behind`, with a planted bug.
