# 601. Stuck reads took the payments' connections

**Found by** independent testing of the fix of bug 367, on real processes: the script (`scripts/clients/stuck_statements.py`).

**How it showed.** Over HTTPS, with the archive away and 100 old statements a second, about 300 of an `AsyncClient`'s 400 payments took over 1 s. In TypeScript about 40 did.

**Cause.** Stuck calls no longer had a small limit. Each attempt of theirs takes a connection and loses it, so payments queued behind them for handshakes.

**Fix.** Each lane has its own pool of connections. No payment of that case then took over 1 s, in either package.

**Test.** "takes no other kind's connection", in `backlog.py` and `connections.mjs`.

**Cost.** A client keeps up to three idle connections to a node, where it kept one. In that case the handshakes still take most of a core, and a Python payment's median is 200 ms on a busy machine, where it was 4 before bug 367's fix.

**What was tried.** Independent testing found [bug 710](710-idle-reads-lock-out-payments.md) in it.
