# 30. A rebooted node with many shards never caught up

**Found by** the review of `c61c1d0`.

**How it showed.** With 256 shards and 40 ms a sync, 197 shards still lacked their copy after two minutes.

**Cause.** Every shard sent its snapshot at once, into one queue to the disk. A sender started again after 5 s with no slice written, and what it had queued was still written. So the queue only grew.

**Fix.** A copy goes on for as long as the member answers its slices at all. A node receives 32 copies at once, and tells the others that nothing is written yet.
A waiting copy holds one slice. A node stops answering slices once no write to any snapshot has finished for 10 s, which is how a hung disk ends a copy.

**Test.** `a_node_with_many_shards_and_a_slow_disk_catches_up` in `crates/sim/tests/reboot.rs`, which fails without the fix. In the first case the node now votes in every shard within 30 s.

**Cost.** Each copy takes one more round trip before its window opens. A small shard can wait behind 32 large ones.

**What was tried to break it.** A learner whose every write took up to 4 s finished its copy, in about 75 s. Such a copy is given up only if [the shard outgrows it](31-repairs-that-never-end.md#a-spare-that-crawls). By reading: a place is freed after 10 s with no
slice, a waiting copy holds one slice, and a first slice that cannot be absorbed gets no answer, so it ends its copy. A final sync of over 15 s still ends a copy, as one of 5 s did before.
