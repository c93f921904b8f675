# 2072. Go tried dead connections in turn

**Found by** independent testing of the callers, on `0765af22`, [with several of its kind](2071-callers-that-wait.md). **Fixed.**

**How it showed.** Go tried one dead idle connection after another.

**Cause.** It closed the idle ones after an error, but not after a timeout.

**Fix.** It closes them after a timeout with no byte heard.

**Test.** `idle_connections_that_have_fallen_silent_are_not_tried_in_turn`.
