# 468. After a pause, a store's clock that is behind dates entries

**Found by** independent testing of the store's clock (`scripts/store-clock/late_store.py both`). No release has it.

**How it showed.** The store's clock was 15 s behind, and all nodes were paused for 22 s. Entries were then dated 15 s early, and right keys were refused.

**Cause.** The store's clock carried each count over the pause, exactly to its own time. Those counts then bore it out against three right clocks.

**Fix.** A store that is behind the wall clocks carries no running count over a gap. One that was behind the last confirmed time has no vote.

**Cost.** The clocks are tied instead, until one is set. So they are after a pause of all nodes in which their clocks also step ahead.

**The rest.** A store that had just lost as much as the pause lasted still won, since the nodes saw what they would after a leap of their own clocks. They now wait in both cases: a count does not replace wall clocks that its own gaps explain. Nodes that leap one after another still go by their counts, since no pause ends just at the time that a peer showed before it.

**Tests.** `weak_witness::a_store_whose_clock_*` and `nor_does_one_that_has_just_lost_*` failed before their fixes. The script now gets a 503, and stops at "no payment", since it does not expect a wait.
