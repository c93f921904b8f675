# 671. A stranger at an old address kept a wait from ending

**Found by** a reading of the second fix of [400](400-a-false-declaration.md).

**How it showed.** Another program listened at an old node's address, so `fence --destroyed` was refused. The replacement then waited for the whole lease, which after `--old-place-gone` is over a week.

**Cause.** Whatever takes a connection may be a paused node, and the operator could not say otherwise.

**Fix.** `fence --reused ADDRESS` says so, and the refusal names it. To greet the listener and judge its answer lost on paper: many servers say nothing, as a paused node does, and a proxy answers for a node that runs.

**Test.** `a_wait_can_be_ended_though_another_program_has_taken_an_old_address`. Without the fix it fails, for want of the option.

**Cost.** One more word that nothing can check.
