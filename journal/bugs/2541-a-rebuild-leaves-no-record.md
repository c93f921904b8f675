# 2541. A rebuild left no record at the fence

**Found by** independent testing of the core, on `9d20bb0e`. `0765af22` has it too. **Fixed.**

**How it showed.** n3 is being replaced by n4. n3 and n2 fail just as the joint roster is committed. n1 has proposed the end of that roster, and restarts. The shard is rebuilt from n1, and the fence gets no record.
Long afterwards n2 and n3 return. With an old copy of n1, or with `trust --without-archive`, they spend a balance again.

**Cause.** A survivor had its rebuild recorded before it *proposed* the end of a joint roster. Here that entry was in its log already, so its first commit gave it a majority.

**Fix.** A survivor that wins with any change of voters in its log, other than the start of a joint roster, commits nothing until the fence has recorded its first entry. It asks for that only once a mark has that entry.

**What lost,** on paper. To record before it leads would shut out every leader for good, if the lost voters returned in that moment and overwrote the entry.
To record only before it serves would leave a gap: if it crashes after that commit, it and n4 win an ordinary election.

**Test.** `lost_members::a_survivor_whose_log_already_ends_*`, which was seen to fail without the fix.

**A lead.** A winner that bypasses a crew on `trust --lost` can also commit an inherited end of a joint roster before its record is made. It makes the record straight afterwards, so that takes a crash too. It was not tried.

**Cost.** None for other rebuilds. This one waits for the fence, as they do.
