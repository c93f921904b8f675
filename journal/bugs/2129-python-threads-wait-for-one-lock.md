# 2129. Python's threads that wait for statements delay payments

**Found by** independent testing of the callers, on `0765af22`. **Fixed.**

With the archive away and 50 old statements asked for each second, half of the fresh payments took over a second, and one took 13. A second process had none late.

**Cause.** All lanes of a node share one lock, under which `_pool.py` closed and polled sockets. Each such call gives up the interpreter, among hundreds of threads, and each stuck attempt loses its connection after 2 s.

**Fix.** No socket is touched under that lock. It costs nothing. The test is `no_python_thread_touches_a_socket_under_the_lock_of_its_node`.
