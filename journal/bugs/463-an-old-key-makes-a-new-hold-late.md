# 463. An old key makes a new hold late by an earlier jump

**Found by** seed 167 of `--faults notices` and seed 3074 of `--faults upgrade`, just after the fix of bug 260, which caused it. No release has it.

**How it showed.** A hold of a second was still open after 30.

**Cause.** A hold with no timer is taken to be as old as its key, so it was given time back for a jump from before its opening.

**Fix.** Such a hold is opened with a timer, as before. So bug 445 applies to it.

**Tests.** Those seeds failed without the fix. `a_hold_whose_key_is_older_than_a_jump_*` pins the story.
