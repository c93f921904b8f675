# The expected failure of bug 1788

`known_bug_1788_*` stood in for nodes that cannot write by putting the fence's old signs back. The fix acts on a write that fails, which that staging never had, and a store that undoes writes is outside the fault model.
`nodes_that_can_write_at_neither_place_stop_*` replaces it. Both places refuse every write, and the nodes must stop within 10 s and a lease. `a_promotion_needs_despite_gap_if_the_fence_cannot_show_*` keeps the old assertion, for a fence with no signs.
