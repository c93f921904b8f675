# 1802. A rival log won every election, and nobody endorsed it

**Found by** seed 1107 of the search of reverts among reboots, after the fix of [bug 1801](1801-a-snapshot-has-no-digest.md) had dealt the seeds afresh. Nothing was lost.
Seed 1889 of [bug 742](742-a-revert-among-reboots-outdates-a-shard.md) ended in the same way, and probably had this cause.

**How it showed.** The leader n0 is reverted, writes nine rivals of two entries that n1 and n2 have, and restarts, so it no longer knows that it led. n2 reboots. The shard then held an election every 0.8 s, for good.

**Cause.** n0 has the longest log, so it wins, and neither voter endorses it. They would endorse each other. But n2 is unvouched, so its vote counts only in a unanimous election, and n0 refuses a shorter log.

| design | verdict |
| --- | --- |
| n0 drops its entries, since a majority has others | Unsafe, on paper. The reverted leader may be one of the two, and n0's entries may be the confirmed ones. |
| n0 drops them if it led that term | On paper. Its disk shows only that it was a candidate. |
| **n0 concedes its vote to those two logs** | **Built.** It drops nothing. Its vote says where its log ends, so it is no endorsement, and the winner needs the scribes or the archive. |

That is an election by a majority and a stand-in, which the model has always allowed: it knows no unanimity. If n0's entries are the confirmed ones, a mark or a scribe has them, and the winner renounces as before.
An overruled winner concedes nothing. Two old copies must not outvote the latest folder ([bug 615](615-status-hides-an-old-copy-that-wins.md)), so one in doubt has [a narrower rule](742-a-revert-among-reboots-outdates-a-shard.md).

The concession alone mended 10 seeds of 20. In the others n1 won with n0's vote before n2 had answered. So a vote from a longer log now makes a candidate hold out for every vote, which left one.
There n0's timer kept running out first, so it now waits twice as long, as a slow node does.

**What is left.** With five replicas and two rival logs, only the longer one wins, and so learns to concede. That has not been staged.

**Test.** `reverted_machines::a_rival_log_gives_way_to_two_that_agree_*` failed under 20 seeds of 20.

**A second reading for safety,** by a model that did not write it, found no hole. A conceded vote names a longer or a rival log, so it never counts towards `is_unopposed`, a majority of endorsers or a crew. Whatever only the holder has of a commit is thus also in a mark, with the scribes, or with a crew that cannot be met.
It is not quite as if the holder were away: its vote makes the election unanimous, and so lets the rebooted voter take part and be vouched for. That voter's log is no part of the argument, which rests on the backing alone. The model has no concession, and the reader ran nothing.
