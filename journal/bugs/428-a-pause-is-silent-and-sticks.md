# 428. A pause comes back unannounced, and a dead shard keeps a healthy one paused

**Found by** independent testing of the fix of bug 321.

**How it showed.** A restore of a salvaged cluster's first scheduled backup was paused: payments got 503, while status said that all was well. And with one shard down, `resume` did not reach the healthy shard after it.

**Cause.** That backup is taken before `resume` and has the pause, which no finding reads. `Client::resume` goes in key order, and ends at its first error.

**Still open,** in both cases.

**To see it,** run `silent_pause.py` and `resume_past_a_dead_shard.py` in [scripts/salvage](scripts/salvage).
