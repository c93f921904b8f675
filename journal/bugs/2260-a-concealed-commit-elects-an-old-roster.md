# 2260. A concealed commit let a roster elect that was two changes old

**Found by** the search of interleavings, at seed 14525. It came with the fix of [bug 2000](2000-restored-spares-revive-a-shard.md), and no release had it. **Fixed.**

**How it showed.** Two entries were committed at one index. A new group's n2 never answered, so its first leader, n1, told of no commit. It swapped n2 for n4 all the same. So n3 held both steps of that swap, and had applied neither.
After reboots and a rollback of n1, n3 was elected by the first roster, and overwrote an entry that n1 and n4 had committed.

**Cause.** Raft applies a roster when it is committed. That is safe only since the append of one change tells that the one before is committed.

**Fix.** A leader conceals nothing once it has proposed a change of its roster.

**Cost.** A first member that is still empty then deletes itself, and is replaced.

**Test.** `no_interleaving_does_so_while_followers_give_up_on_sound_leaders`, unchanged. All five searches pass 60,000 seeds.

**Scribes and crews** do not have this flaw, by reading.

- Only a leader that won with an empty log conceals, since Raft takes any entry that it wins with for a pending change. It stops for good once every member has started.
- A group hires scribes only once it has keys, and takes those only once every member has started. `propose_scribes` now asserts that nothing is concealed.
- A crew is recorded in the archive, and counts by what its members have acknowledged to the leader. No rule of crews reads a follower's commit index.

It also follows that a second leader conceals nothing. A first member that is still empty then deletes itself, and is replaced, as above.
