# 152. Threads that shared a Python client lost their connections

**Cause.** The pool was told to keep 20 idle connections. httpcore compares that limit with all connections, idle or not, so above 20 it closed each one that fell idle.

**Fix.** The limit is gone. The pool still holds 100 connections at most, and closes one that has been idle for 5 s. 64 threads that made 1,280 calls opened 64 connections.

**Test.** `threads_keep_their_connections` in `clients/python/tests/connections.py`.
