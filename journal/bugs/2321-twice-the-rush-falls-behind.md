# 2321. At twice the rush, slower cores fall behind for good (open)

**Found by** [playing `production-rush` at twice its rate](../measurements/where-the-time-goes.md#twice-the-rate), once, on an older processor with a busy host. On the usual machine that passes.

**How it showed.** The nodes committed 244,000 transfers a second at second 45. Once more was offered, that fell to between 130,000 and 173,000, and stayed there until the backlog was gone. Writes waited for up to 84 s. Every answer was right.
An overloaded ledger should keep nine tenths of its best rate.

**Cause.** It is not traced, and may be the drill's. Its callers took 9.5 of their 11 cores and ran 20 to 50 s late, while the nodes' cores were a fifth idle.

**Test.** None: it needs 32 cores. With [callers on other machines](../measurements/a-zones-loss-with-room.md), an overloaded ledger of 48 nodes kept 85% or more of what it was offered after a fault's first second, and recovered within 7 s. That was another scenario, so it does not settle this one.
