# 428. A pause comes back unannounced, and a dead shard keeps a healthy one paused

**Found by** independent testing of the fix of bug 321.

**How it showed.** A restore of a salvaged cluster's first scheduled backup was paused: payments got 503, while status said that all was well. And with one shard down, `resume` did not reach the healthy shard after it.

**Cause.** That backup is taken before `resume` and has the pause, which no finding reads. `Client::resume` went in key order, and ended at its first error.

**Partial fix.** `resume` goes on to the next shard in the map, and fails at the end. Each dead shard costs it one timeout. Only the script tests that.

**Second fix.** Status has the critical finding `paused`. A node's status is a struct of format 4, so this takes one more call to each leading node, in a restored cluster only.

**The test** is `an_exposed_account_pays_nothing_new_until_it_is_resumed`. The first scripts are `silent_pause.py` and `resume_past_a_dead_shard.py` in `scripts/salvage`.
