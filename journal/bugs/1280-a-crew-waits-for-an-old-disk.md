# 1280. A shard waits for a member of its crew that is on an old disk

**Found by** seed 29 of `--faults reboots`.

**How it showed.** One voter came back on a copy from twelve rosters earlier. A second rebooted, won the election, and awaited its crew, which lacked the first. Thirty seconds after the last fault the shard had no leader. Nothing was lost.

**Not traced.** It looks like two outages in turn. But the old disk is never brought up to date, and the simulator's operator neither rebuilds nor trusts, so it may be the product's fault or the operator's.

**Open.** The seed is left out of `seeds_with_many_head_starts_pass`, and is `known_bug_1280_*`. That change has had no second reader.
