# 2129. Python's threads that wait for statements delay payments

**Found by** independent testing of the callers, on `0765af22`. **Fixed.**

With the archive away and 50 old statements asked for each second, half of the fresh payments took over a second, and one took 13. A second process had none late.

**Cause.** All lanes of a node share one lock, under which `_pool.py` closed and polled sockets. Each such call gives up the interpreter, among hundreds of threads, and each stuck attempt loses its connection after 2 s.

**Fix.** No socket is touched under that lock. That alone left 14 payments of 500 late, since 250 handshakes a second still took the interpreter. Waking the stuck threads less often did not end that, and was taken out.
So a statement now gives a node 6 s, which outlasts the node's own wait. It gets a 503, and keeps its connection. In three runs no payment then took over 0.2 s.

**Cost.** A node that dies after its pulse holds a statement for up to 6 s, unless another call finds it silent. Stuck statements keep more connections at one node.

**Tests.** `no_python_thread_touches_a_socket_under_the_lock_of_its_node` and `a_call_that_goes_through_many_shards_is_given_longer`.
