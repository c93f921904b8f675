# 2260. A concealed commit let a roster elect that was two changes old

**Found by** the search of interleavings, at seed 14525. It came with the fix of [bug 2000](2000-restored-spares-revive-a-shard.md), and no release had it. **Fixed.**

**How it showed.** Two entries were committed at one index. A new group's n2 never answered, so its first leader, n1, told of no commit. It swapped n2 for n4 all the same. So n3 held both steps of that swap, and had applied neither.
After reboots and a rollback of n1, n3 was elected by the first roster, and overwrote an entry that n1 and n4 had committed.

**Cause.** Raft applies a roster when it is committed. That is safe only since the append of one change tells that the one before is committed.

**Fix.** A leader conceals nothing once it has proposed a change of its roster.

**Cost.** A first member that is still empty then deletes itself, and is replaced.

**Test.** `no_interleaving_does_so_while_followers_give_up_on_sound_leaders`, unchanged. All five searches pass 60,000 seeds.

**A lead.** Changes of scribes and of crews are also applied at their commit. Whether two of those can be made while commits are concealed has not been examined.
