# The expected failure of bug 1788

`known_bug_1788_*` stood in for nodes that cannot write by putting the fence's old signs back. The fix acts on a write that fails, which that staging never had, and a store that undoes writes is outside the fault model.
`nodes_that_can_write_at_neither_place_stop_*` replaces it. Both places refuse every write, and the nodes must stop within 10 s and a lease. `a_promotion_needs_despite_gap_if_the_fence_cannot_show_*` keeps the old assertion, for a fence with no signs.

**A second reader,** a model that did not write it, found the new staging truer, with a control before and after. The first test never promotes, though its name speaks of that: it shows that the nodes stop, and not what a promotion then says or loses.
The old assertion is kept only for a fence whose second place is missing or came late.
