# 1330. After two outages in turn, neither replica that is left can rebuild

**Found by** seed 8 of `disaster`. No release had it.

**How it shows.** One voter's disk is slow. The leader stops, its successor records it as out, and the successor's disk is then destroyed.
`rebuild` refuses the slow voter as late, and the stopped one as out. Both refusals are right, and `trust` passed over a shard that awaits its crew. So one lost disk needed a salvage, though the two that were left had everything between them.

**Fixed.** `trust --lost` now tells the waiting winner that the member's disk is given up, and vouches for no other replica of that shard. This is the rule that [crews](../decisions/crews.md#the-way-out) already had after a power cut, with the same record at the fence.

**Not chosen.** To record no crew until each member holds the mark's tip would make the rebuild enough. But a failover would then wait for a second mark. It was not tried.

**Tests.** That seed, and `crews::or_for_the_word_that_the_disk_of_the_second_is_lost`. No test of real processes has this case.

**A second reading for safety** found no hole. Each commit of the crew is on its other member, whose endorsement shows that the winner has it, and the given-up disk is the one that may be harmed.
Marks carry the crew forward, and the roster stays joint, until the fence has the bypass. Two things rest on less than they seem to:

- The command is sent only to the winner, but the word that counts is about the *endorser*. The declaration's "that it reaches" does not name that one. The fault model covers it, since the lost disk is already the minority.
- A disk is given up for every shard. So any other winner that waits for a crew's member on it goes on too, with no command of its own, on the same argument.

**A third reading,** by a model that wrote none of it, took the code as it stands with scribes, and found no hole in meeting a crew. `is_given_up` counts no disk once half of the voters are given up, so an operator who names too many frees nobody.
The command then still says that it has freed the winner, since `awaits_only` does not apply that bound. One given-up disk lets a winner do without silent scribes, which is sound only because scribes serve rosters of three, where that disk is the whole minority. The reader ran nothing.

**The wait itself stays open,** as [bug 1733](1733-a-shard-waits-for-a-crew-that-trust-cannot-name.md) does.
