# 573. Nodes missed the roll call at a fence that was made anew

**Found by** independent testing of restores and the fence.

**How it showed.** A false `--stopped`, 3 s after `--old-place-gone`, was accepted.

**Cause.** Nodes find such a fence only at their next look.

**Fix.** They list their addresses in the archive too, and a new fence takes that list. So the second check of [400](400-a-false-declaration.md) finds them.

**Test.** `a_node_that_has_not_yet_found_a_fence_that_was_made_anew_is_waited_for`, which fails without the fix, and `roll_call_after_new_fence.py` in `scripts/fence`.

**Cost.** One read after each look.
