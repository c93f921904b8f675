# 2170. A late closing or suspension outlives its command

**Found by** reading, while bug 2004 was fixed.

**How it showed.** Only in the simulation. A link that was on its way when its command was given up could arrive later. A closing then promoted the standby, and a suspension stopped the primary for good.

**Cause.** Giving up wrote no link if the fence looked right, so the next number stayed free.

**Fix.** Calling off always takes that number. The standby reports a loose end before it writes to the fence, so a later run calls it off too, and status fails until then. Nobody does so for an `init --restore` that is killed, whose operator has asked for the old cluster's end.

**Tests.** `a_command_that_is_called_off_stops_nothing_later`.

**Cost.** One link.
