# 825. A node that has not found the fence does not probe the store

**Fixed.** A look that has not found the fence probes each way to it, and ends the wait if all are refused. The test is `so_do_they_if_the_node_has_restarted_since_the_bucket_began_to_refuse`, on real processes.

The rest is as it stood before.

**Open.** No fix was tried.

**Found by** independent testing of bug 822's fix, on real processes (`scripts/stand-ins/pause_after_restart.py`), in four of four runs. `158f405f` does not have it.

**How it shows.** Every clock is right, and the store answers 503. All nodes restart, and serve. A pause of 6 s then stops payments and reads for 12.5 s, until the first look times out. In format 4 the restart alone stops them for 20 s. In format 5 it did so in two of six clusters that were 5 s old, and in none of six that were 15 s old.

**Cause, by reading.** The probe of bug 822 goes to the place where a look of this run has found the fence, and none has yet.

**Left to try.** Probe each way to the fence until a look has found it.

**Test.** It has none of its own, since the probe is in the server, which the simulator does not run. There it is the same wait as in `known_bug_822_*`.
