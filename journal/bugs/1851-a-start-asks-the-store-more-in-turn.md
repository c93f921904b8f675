# 1851. A start asks the store more in turn than it did

**Found by** the scene `slow_s3`, on `da12cf7d`. **Open.** Nothing is lost. The scene is its test, and held on format 5.

Beside a store that takes 10 s for each request, the shards served 106 s after a power cut, and the scene allows 90. The first read of the fence was given up after 20 s, the lease came at 65 s,
and the archive counted as working at 98 s. With 2 s for each request, three nodes served after 13 s, and after 7 s on `7e23de0a`, in one run each on busy cores.

The store's log shows that the fence is five requests in turn: `cluster`, a listing of `leases/`, `leases/1`, `leases/2` and `fence`. `7e23de0a` makes those too.
New are the test of conditional writes, which the fix of [bug 900](900-a-moved-archive-is-not-tried.md) put before a node's first write, and the trial of log marks. Which of them the shards wait for was not shown.

On `b3e6f29b`, three nodes served 3.1 s after a power cut beside a store of 1 s, which is three requests in turn, and after 70 s beside one of 10 s, in one run each. So the scene's 90 s now hold.
What is left is that the first look needs 30 s, and is given up after 20. `known_bug_1851_*` shows it. A longer first timeout would delay every start whose hint hangs. A limit for each request instead has not been built, and would gain 25 s.
