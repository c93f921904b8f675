# 2701. A bypass of scribes left no record, if it ended a move

**Found by** independent testing of a lead in [bug 2541](2541-a-rebuild-leaves-no-record.md), on real processes. **Fixed.**

**How it showed.** n3 was being replaced by n4, when it and all three scribes failed in the joint roster. After `trust --lost n3` the shard served, but the fence had no record of that.
Over a lease later n1 was restored with its memory. It, n3 and the scribes elected n3, and the log forked. Nothing was paid twice, but the shard stopped for good.

**Cause.** The winner's first commit also committed the end of the joint roster. n3 was then no voter, so no bypass was owed any more.

**Fix.** Such a winner does as a survivor does since bug 2541: it commits nothing until a mark has made its first entry final, and the fence has recorded that.
The first form of this stalled the shard, in the simulator and on real processes: the winner recorded a crew, which needs no marks, so that mark never came. It now asks for one.

**Test.** `scribes::a_winner_that_bypasses_its_scribes_*`. The case that found it no longer shows, in one run. Nobody else has attacked this fix.

**Cost.** That winner waits for the fence before its first commit, and not after it. No other winner is affected.

**A lead.** By reading, an overruled winner has the same gap. It has no archive to take a mark, so this fix leaves it out. That was not tried.
