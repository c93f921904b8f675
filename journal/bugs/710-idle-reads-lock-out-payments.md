# 710. A client's idle connections locked its own payments out

**Found by** independent testing of the fix of [bug 601](601-stuck-reads-take-the-payments-connections.md), which caused it: the script (`scripts/clients/idle_lanes.py`).

**How it showed.** A token might have 20 connections. After a burst of reads, its client could not pay for 119 s in Python, and 30 s in TypeScript. With one connection, one read did it.

**Cause.** Each lane had its own pool, but the limit is the token's. Python also closed a lane's expired connections only at that lane's next call.

**Fix.** A lane borrows what another has left idle for a second, or any idle connection if it has nothing else under way. The script's payment then took 10 ms.

**Tests.** `a_token_with_one_connection_makes_calls_of_every_kind`, and "the connections that one kind of call has left idle serve another". Both failed before.

**Cost.** Calls that begin together, within a second of a burst of another kind that took the token's whole limit, may get one 429. A lone stuck read can cost the next payment a handshake.

**What was tried,** on paper. To close or share the other lanes' connections at a 429 lets a crowd of stuck reads take the payments' last. To rank the lanes locks the lowest out.
