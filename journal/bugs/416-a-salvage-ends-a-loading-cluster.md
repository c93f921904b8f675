# 416. A salvage ends a restored cluster that is still loading

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** No replica had been lost. It was run once, with no control.

**Cause.** By reading: a loading shard counts as stopped.

**Fix.** A salvage is refused while a shard loads, and every known group can elect a leader. That came with the fix of bug 385, and costs nothing.

**Test.** `a_salvage_does_not_end_a_cluster_that_is_only_loading`. The first script, `loading.py` in `scripts/salvage`, shows it on `158f405f` and no longer.

A cluster that does lose two machines while it loads is salvaged with its balances: `half_loaded.py` ran once.
