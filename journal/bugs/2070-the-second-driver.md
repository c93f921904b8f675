# 2070. A Rust client that paid from pockets never learned of new machines

**Found by** independent testing of the callers, and a review of the design, on `0765af22`. **Fixed.**

**How it showed.** Calls that were new in format 6 failed once the first machines had been replaced. Inside a node, 900 HTTP reads of labels opened about 1,500 connections.

**Cause.** A node of format 5 hangs up on a call that it cannot read. So the library sent each such call through a second driver, with connections of its own and the first driver's map, which nothing refreshed.

**Fix.** The second driver went with service in format 5.

**Cost.** None for a cluster in format 6. If format 7 gains a call that callers may send before the upgrade, it will need another way.
