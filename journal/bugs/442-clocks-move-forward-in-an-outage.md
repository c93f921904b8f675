# 442. Clocks that move forward while their nodes are down expire holds early

**Found by** an independent reading of the known limits.

**How it shows.** A hold of two hours is closed after an outage of a minute.

**Cause.** The change passes for a longer outage.

**Fix.** An outage counts only if [the store's clock](../decisions/the-stores-clock.md) bears it out. If it differs, the clocks are tied, and if it is silent the outage is not counted.

**Test.** `clocks_that_go_wrong_while_their_nodes_are_down_*`, in place of the expected failure.
