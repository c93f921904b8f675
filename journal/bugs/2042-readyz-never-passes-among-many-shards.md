# 2042. `/readyz` never passed with 512 shards on three nodes

**Found by** independent testing at the limits, on `0765af22`. **Fixed,** but for starved machines.

**Cause.** For each shard, the census asked each voter for the status of all its replicas. That is quadratic, and ran into its timeouts.

**Fix.** From format 7 on it asks about one group. In any format, one call with a given question is open at a time, and the shards that ask meanwhile share the next. A round also asks for the rest of its prefix as soon as it knows the first shard, and not after that has been judged.

**Test.** `the_bytes_of_a_census_grow_no_faster_than_the_shards_of_each_node`, in both formats.

**Cost.** A census that fails now visits every shard, where it used to stop at the first that fell short.

**What is left.** Three nodes of a debug build shared three cores with compilers. With 512 shards, 16 probes of 17 passed. With 1,000, ten passed in 0.4 to 1.4 s, and the next ten ran into the limit of 1.5 s. In a second run 13 of 20 passed. Each node took 65% of a core while idle, and about 80% while it was probed, so a census costs it some 0.3 s there. That cost has not been profiled, and no optimised build has been tried.
`known_bug_2042_*` shows only that a census makes calls for each shard, and not the timeout.
