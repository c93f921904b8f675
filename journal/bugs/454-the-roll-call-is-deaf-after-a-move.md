# 454. After a move of the fence, healthy nodes missed the roll call

**Found by** independent testing of the fix of [400](400-a-false-declaration.md).

**How it showed.** A restore with a false `--stopped`, 2 s after a move, was accepted. Both clusters paid the same 100.

**Cause.** A node listened at the place of its last look, up to 30 s old, and the roll is called at the newest.

**Fix.** The task that answers follows the chain before each poll.

**Test.** `a_node_answers_a_roll_call_just_after_its_fence_has_moved`, which fails without the fix, and `roll_call.py` in `scripts/fence`.

**Cost.** A second small read at each node every 2 s.
