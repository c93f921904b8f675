# 2263. One survivor takes every lead, and payments wait 1.5 s

**Found by** a long test of the simulator, once a change to splits had dealt its seeds afresh. **Fixed.** It broke promise 9's second. No answer was wrong.

**How it shows.** n0 and n1 of four lose their power under a crowd of 10,000 callers. n2 already leads two of the shards that are lost, and one that is not. It then wins all three elections, while n3 leads no healthy shard.
Until it has handed two of them over, 25 of 19,860 payments wait over a second, and the longest 1.5 s.

**Cause.** An election does not weigh what a candidate's node already leads.

It is one of 32 layouts that were run: seeds 1 to 16, before and after that change. The longest wait in the other 31 was 0.78 s. Whether `0765af22` has it was not run, but nothing about who wins an election has changed since.

**Fix.** The follower that is first in a roster goes last if its node already leads, or campaigns in, half of its groups (`consensus/leads.rs`). Campaigns of the same tick count, so two survivors share the elections.
Only the first gives way, so the two need not agree on any load, and no two turns fall together. Handing over several leads at once was not tried: it would still wait for samples of the load.

**Cost.** Such a shard's failover takes 30 ms longer, or 60 if the second follower cannot win. A follower with the longer log still wins, whatever it leads.

**Test.** `saturated_survivors_answer_within_a_second_*` has its seeds 1 to 10 again. Seed 4 fails without the fix.
