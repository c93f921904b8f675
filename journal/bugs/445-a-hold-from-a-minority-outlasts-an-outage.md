# 445. A hold that was opened without most nodes outlasts an outage

**Found by** the author of the fix of bug 260, of which it is the rest.

**How it shows.** Four nodes of seven are gone, a hold is opened, and the other three are off for longer than its lifetime. Its payer then waits for that lifetime. So it is if a check was only slow, and the outage comes within a second.

**Cause.** No check has confirmed the date, so the hold has a timer, which counts no outage.

**Open.** The store could confirm the date, with a deadline that allows for its whole seconds. That has not been tried.

**Test.** `known_bug_445_*` is expected to fail.
