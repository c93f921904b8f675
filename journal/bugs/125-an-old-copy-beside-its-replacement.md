# 125. A shard stays without a leader, since `trust` would take an old copy along with its replacement

**Found by** the simulator's seeds. **It is open, and no fix has been tried.**

**How it showed.** Seed 12111917 of `--faults sleepers` on `403984f8` ended with a shard that had no leader (G10, G11). It reported no wrong answer. It does the same on `77d12cef`.

**Cause.** `trust` takes all of a node's replicas of a shard, unless one of them has applied a roster that demotes the other.

| at | what happened |
| --- | --- |
| 0.9 s | n0 was put back on a copy. Its replica was then replaced by a new one on the same node. |
| 1.68 s | n0 lost power when the new replica had been promoted, and just before the old one was demoted. It learned of no later roster. |
| 2.0 s | The voters were n5, n4 and n0's new replica. |
| 13.8 s | Every machine had lost power. n4 was put back on a copy from before its replica, so no election could be unanimous. |
| 28.9 s | The operator trusted n5. The shard needed n0's new replica too, but `trust` would have vouched for the old copy beside it, so the operator held back. |

No replica was taken for an old copy by its boots, so by reading this is older than the fixes of bugs 100 and 102. It is what was left of [an earlier bug](../verification/bugs.md#a-demoted-replica-would-have-been-trusted-with-its-replacement).

**What might fix it.** To pass over every replica whose replacement is on its node [was tried before](../verification/simulator.md#what-it-holds-back-from), and stuck more seeds, since the older one is often needed.
A `trust` that names one replica, or one that takes a leaving voter only on a further word, has not been tried.

**Test.** `known_bug_125_a_replacement_can_be_trusted_without_the_old_copy_beside_it` plays the script `known-bugs/old-copy-beside-its-replacement`, which stages it on three nodes.
