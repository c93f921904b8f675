# The standby's changes to tests

**`second_places_and_switch_overs_leave_one_ledger_and_lose_nothing`.** It demands over 100 switch-overs of its 200 seeds, so that they are known to do something. That floor was too near the mean, which is about 110.
The fixes of bugs 1783 and 1785 added requests, which changed every seed's course, and the count fell from 107 to 89. No invariant broke. On the same code, seeds 200 to 999 had 114 for each 200, so switch-overs had not become rarer.
The floor and the seeds stay. Each storm now tries one more switch-over after its 16 commands, while its faults go on, and the count is 169. The planted bugs were tried only before this change.

**`pockets_and_fares_meet_faults_restores_and_salvages`** has seeds 1049 and 1059 of `disaster` again, and `known_bug_1334_*` is gone.

**The fence's first storm** is the same. Its runner is now shared with the second, and its store can cut one cluster off from a bucket.

[A second reading](second-reading-of-packs-and-standby.md) found the first change **weaker**: the added switch-over counts towards the same floor. So it no longer counts. The floor is again one switch-over for every two seeds, and there are now 1,000 seeds, the first 200 among them, so that chance does not decide it.
A second reader, a model that wrote none of them, found that as strict for each seed. The floor is now asked of the 1,000 together, and no longer of the first 200. The test has also become a long one, so a plain `cargo test` leaves it out.

**`while_a_shard_is_down_a_switch_over_*`** failed in 2 runs of 17: opening an account in the living shard gave "unreachable". That shard had an account only by chance, and one with none must ask another whether the currency exists. The only other was dead, so nobody could know.
The test now opens one account there before the kill. Its assertions and limits are the same. The cause was found by reading, and the failed runs kept no log of the primary.
It then passed 40 runs of 40 on busy cores. A second reader agreed that the test was wrong, and that no bug is hidden.
