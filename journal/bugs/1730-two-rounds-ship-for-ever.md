# 1730. Two rounds of shipping kept each other going, and filled the store

**Found by** [a run on 128 machines](../measurements/128-machines.md), whose store's disk filled. No release had it.

**How it showed.** No waybill was written after number 110, though payments went on. 13,638 segments were stored for number 111, where a round has 128: 20 GB in 90 s. A roll or a standby would have lost all payments from then on.

**Cause.** A node that stopped leading the first key went on with its round. A node keeps segments for one cut, so each poll of the one round had it store again what it had stored for the other. Each round waits while any node is storing, so neither ended.
That takes a store that needs over 100 ms for a segment, and a load too large for the waybill itself.

**Fix.** A round ends when its node stops leading the first key.

**Test.** `a_deposed_leaders_round_does_not_keep_its_successors_from_ending`. Without the fix it has no waybill and 230 segments in 8 s, and with it 9 and 47. The fix has not run on separate machines.
