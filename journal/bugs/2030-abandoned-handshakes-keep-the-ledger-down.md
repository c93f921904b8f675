# 2030. After a stall the ledger stayed down, answering callers that had gone

**Found by** independent testing of the peak on full machines, on `0765af22`. The collapse is fixed. Recovery can still take over 10 s, as [2190](2190-a-crowd-without-connections-recovers-slowly.md).

**How it showed.** 4,000 HTTPS callers kept the one core of three nodes 85% busy. The nodes stalled for 3 s, and the load fell to 30%. The ledger had not recovered 53 s later, and `/healthz` timed out.
The door had 60 to 75% of the CPU, and 97% of the connections that it accepted had been closed by their callers already.

**Causes.**

1. The door accepted no faster than it answered hellos. So a crowd waited in the kernel's backlog, oldest first, for longer than callers wait.
2. It answered a hello, and a worker served a request, without looking whether the caller was still there. A job's calls were then tried for 5 s.
3. Nothing bounded the door's share of the CPU.
4. A node with one core never measured how busy it was, since that was done only where threads are staffed. So it had no ration either. Profiles showed this after the first three were mended.

**Fix.** The door accepts up to 1,024 connections a pass, so that its own order decides. Once a caller has closed, its hello and its frames are dropped unread. An HTTP request is dropped, or its calls are given up, after 750 ms.
While the node is behind, the door takes 16 steps a pass, and rests for as long as each pass took. [The decision](../decisions/overload-over-http.md) has the figures and what else was weighed.

**Cost.** An HTTP caller that closes its sending half, as `nc` may, gets no answer or a 503 from a node that is 750 ms late. No document promised it one. A node that is behind lets a crowd in more slowly.

**Tests.** The four in `crates/pennyrail/tests/processes/departed.rs` each failed with `0765af22` as the node. `the_door_of_a_node_with_one_core_rests_while_that_is_behind` was not run without its fix.
On a host that could carry only half of the first case's load, that left 20,803 payments unanswered on `0765af22`. With the fix every second was normal from 11 s after the load fell.
The simulator has no sockets or handshakes, so it cannot show this kind.

**Not changed.** A request of the router, such as an order or a list, still runs to its end after its caller has gone. So does a call that a leader has taken in.
