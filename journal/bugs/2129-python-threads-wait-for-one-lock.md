# 2129. Python's threads that wait for statements delay payments

**Found by** independent testing of the callers, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

With the archive away and 50 old statements asked for each second, half of the fresh payments took over a second, and one took 13. A second process had none late.
All lanes of a node share one lock, under which `_pool.py` closes and polls sockets, and each stuck attempt loses its connection after 2 s.
